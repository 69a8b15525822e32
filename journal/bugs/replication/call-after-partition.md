# A call after a partition fails with an earlier connection attempt

**Found by.** The promise check, beside [another bug](forwarded-write-waited-for-silent-replica.md).

**Symptom.** If a node fails within seconds of the end of another's partition, an answer has `unchecked` citations or `replicas_unavailable`.

**Cause.** Calls to a peer share one connection. An attempt whose packets were dropped fails after 2 s with all calls that joined it, and a
silent connection is replaced only after 3 s.

**Fix.** None. Repeating those calls on a new connection would double the time in which every caller notices a dead peer. The answer names what it lacks.

**Test.** `known_issue_call_after_a_partition_fails_with_an_earlier_connection_attempt`.
