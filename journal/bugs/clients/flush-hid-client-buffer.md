# A flush hid the buffer of a killed client

**Found by.** An independent test of the robot's libraries, by a model.

**Symptom.** A C client called `cbb_flush` with a short timeout after each event, and was killed during a stall of the flash. About 50 buffered events were missing in a covered span.

**Cause.** The agent took every flush for the end of the client's buffer, so it forgot that the last event was `queued`. Commands never carry that mark, although they fill the socket too.

**Fix.** Only a command that did not wait behind earlier requests ends the buffer. 32 waiting commands in a row count like `queued`.
The client is unchanged, because agents refuse unknown fields of a command.

The first version required a flush whose earliest arrival followed those requests. That bound is loose, so a healthy client's flushed burst was declared
lost at its exit, as an independent test of the fix, by a model, showed.

**Cost.** A client whose `close` times out behind 32 unanswered requests makes their span incomplete, although it may have lost nothing.

**Test.** `declares_the_buffer_of_an_ended_client_behind_waiting_commands`.
