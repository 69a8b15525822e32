# A closed client's empty schema replaces its successor's

**Found by.** An independent test of recent fixes, by a model.

**Symptom.** While the agent was paused, a client closed with a schema in its buffer and was started again. In 2 of 16 tries, the successor's messages
were exported without a schema.

**Cause.** `report_unsent_events` sends the [empty schema](../clients/schema-dropped-by-client.md) on a new connection. The agent does not order requests across
connections, so it can record that entry after the successor's schema.

**Fix.** None; the bug is open. Without the empty entry, an outdated schema would stay in force, which is worse.

**Test.** None: the outcome depends on a race inside the agent.
