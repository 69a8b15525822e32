# A search for text missed Python's payloads

**Found by.** An independent test of the clients on real processes, by a model.

**Symptom.** `cbb search --text Störung` found nothing in payloads that Python had recorded from a `dict`, and was complete.

**Cause.** The recorder escaped every character outside ASCII, and the search compares bytes.

**Fix.** The recorder writes UTF-8. Stored payloads keep their escapes, which `--field` decodes.

**Test.** `test_json_payload_keeps_its_text_unescaped`.
