# A forked worker got receipts for events that were never stored

**Found by.** An independent test of the clients and connectors, by a model.

**Symptom.** A `multiprocessing` worker used its parent's `Recorder.open`. Its event was lost, the robot was covered, and a citation of the token was a `mismatch`.

**Cause.** The child had a copy of the chain's head, and no writer thread. With `connect`, both processes would read one socket's responses.

**Fix.** Every call fails in a process other than the one that opened the recorder. Dropping it there does nothing.

**Cost.** One `getpid` for each call. The child cannot declare the refused event.

**Test.** `test_recorder_refuses_the_child_of_a_fork`.
