# Citations stayed pending beside a full primary

**Found by.** An independent test of the write path, by a model.

**Symptom.** With the first replica's disk full, a citation with a wrong hash got no `mismatch` finding in 60 s.

**Cause.** The rule that names a shard's primary was written three times. `Replica::is_primary` skipped a replica that
cannot write. The stitcher and the log's request for new leaves still took the first live replica, and so asked a node
that had stopped examining entries.

**Fix.** All use `Replica::find_primary`. A node outside the shard gets no pings from its replicas, and follows the leader's mark instead.

**Cost.** None.

**Test.** `another_replica_does_the_deferred_work_of_a_full_primary` now also waits for a citation to be resolved.
