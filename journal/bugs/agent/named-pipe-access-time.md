# With a named pipe, each start made the time since the last run incomplete

**Found by** an independent test of the clients and connectors, by a model.

**Symptom.** The producer started with the agent, and nothing had waited. After a reboot, the previous run was incomplete too.

**Cause.** The pipe's access time outlasts its content. An arrival at the monotonic time 0 then read as a loss older than the clock.

**Fix.** The agent doubles the pipe's capacity, which the kernel resets together with the content. Without that mark, input dates from the
last write. No arrival is before the time 1. A second test showed that this misdated the lines in a supervisor's pipe, so a read-write
descriptor, as systemd passes it, counts as marked. The cost: if the first agent opens a pipe read-only that another process holds, and its producer
still writes at the agent's start, earlier lines are dated late. The kernel keeps no time of the first write.

**Test.** `ignores_the_last_access_of_a_named_pipe_that_was_closed_since`. [A later fix](named-pipe-holders.md) removed that cost.
