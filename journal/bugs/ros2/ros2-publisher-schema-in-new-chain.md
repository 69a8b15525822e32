# A `RecordingPublisher` had no schema in a new chain

**Found by.** An independent test of the clients and connectors, by a model.

**Symptom.** After the agent's restart on a wiped spool, every message was exported as bytes.

**Cause.** Only the recording node read the agent's status.

**Fix.** Both call `RetainedEntries.poll_status`. They also repeat each schema after a crash of the agent, which can have lost its replacement.

**Cost.** Each publisher asks for the status every 2 s, which blocks its executor for about 2 ms, or 50 ms while the agent stalls.

**Test.** `test_recording_publisher_repeats_its_schema`.
