# A hung archive mount used up the threads that resolve host names

**Found by.** An independent test of the archive, by a model.

**Symptom.** Six queries of an archived window raised each node to 555 threads. After a reset of the nodes' connections, hot
windows were `replicas_unavailable`.

**Cause.** A read of a hung mount keeps its thread after its timeout. Only reads of the marker were limited, and host names
are resolved on the same pool of 512 threads.

**Fix.** Reads of objects in a directory use the same mechanism, with 128 permits of their own. Further reads wait without a
thread. Writes, listings and deletions read the marker first, so they were limited already.

**Test.** `cancelled_reads_of_a_hung_directory_leave_blocking_threads_free`.
