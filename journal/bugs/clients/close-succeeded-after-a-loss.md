# Closing a recorder succeeded although queued events were lost

**Found by.** An independent test of the clients on real processes, by a model.

**Symptom.** Fifty events were queued for a stopped agent, which was then killed and started again. `cbb_close` returned success. The span was declared.

**Cause.** Closing only flushed the new agent.

**Fix.** Closing fails if the agent has refused a queued event or left one unanswered. A client cannot tell which answered events a crashed agent had synced, and the documentation says so.

**Test.** `close_fails_if_a_queued_event_has_died_with_its_agent`.
