# The page decoded a cited message with a replaced schema

**Found by.** An independent test of the clients and connectors, by a model.

**Symptom.** In a bundle it showed `distance: 1.68156e-42` for `distance_mm: 1200`, without a warning.

**Cause.** The page took any earlier loaded schema of the chain, and lacked the rules of `SchemaIndex` for unloaded entries,
holes and forks.

**Fix.** `SchemaIndex` moved to `cbb-evidence`, and fills the timeline's new column `schema`, which costs 4 bytes per event
before compression if the answer has schemas. Any other schema comes with a warning.

**Test.** "is not decoded offline with a replaced schema without a warning" in `web/tests/context.test.js`.
