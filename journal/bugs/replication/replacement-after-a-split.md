# The replacement of a dead node made split shards unavailable

**Found by** independent tests on real processes, by a model.

**Symptom.** After splits, one dead node made the robots of several shards `replicas_unavailable` until it returned, and their moves
never finished.

**Cause.** If the two other replicas reported their copies first, the remaining replica took itself for a new one, and stored the
present version for the shard. A split shard inherits only a recovery from before its split, so the node was no longer up to date for
those shards.

**Fix.** A node stores no version for a shard that it has already recovered.

**Cost.** None.

**Test.** `remaining_replica_stays_recovered_for_a_split_shard_if_the_others_report_their_copies_first`.
