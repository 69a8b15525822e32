# A killed client's buffer was lost silently

**Found by** an independent test of the robot's libraries, by a model.

**Symptom.** A C client recorded 400 events while the agent was descheduled for 100 ms, and crashed. 167 were recorded, and
the robot was covered.

**Cause.** The agent declares a loss if a client ends unanswered after an event with an age. The events that fill the socket
had not waited, so they had none.

**Fix.** With 32 requests or 32 KiB unanswered, which is far less than a socket holds, an event states its age, however low.
A client that exits in that state without closing its recorder is `overflow`, although it may have lost nothing.

**Test.** `client_marks_its_requests_before_its_socket_is_full`. The field `queued` has since replaced the age.
