# A `fork` in a signal handler deadlocks a client

**Found by.** An independent test of recent fixes, by a model. No release had this fork handler.

**Symptom.** While the agent was down, a C supervisor waited in `cbb_flush` and forked from its `SIGCHLD` handler. It hung permanently.

**Cause.** The library's `pthread_atfork` handler waited for the mutex of the list of sockets, which the interrupted thread held while it reconnected.

**Fix.** The fork handler and its mutex are removed. Blocking signals would have had to cover each use of the mutex and the whole `fork`, in the robot's own program.

**Cost.** [A forked child hides the crash of a client](forked-child-hides-client-crash.md) again.

**Test.** None in the suite: the hang needs a signal inside the removed critical section.
