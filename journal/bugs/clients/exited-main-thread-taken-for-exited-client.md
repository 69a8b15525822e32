# A client whose main thread has exited counts as exited

**Found by.** An independent test of the fixes of the clients, by a model.

**Symptom.** After `pthread_exit` in `main`, a retained event without a source gave a false `overflow` and `retained_unconfirmed`.

**Cause.** Since 8d629337, an empty command line means that the process has exited. The kernel also reports that for a live process without its main thread.

**Fix.** None; counting the process's threads should tell the two apart. The change stays, because it replaced a silent wrong value.

**Test.** None.
