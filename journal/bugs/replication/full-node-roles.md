# A full node kept its deferred work and blocked drains

**Found by.** An independent test of the write path, by a model.

**Symptom.** A full primary checked no citations, and archived and expired nothing. A full spare received shards, and a
full node could not be drained after a join.

**Cause.** Roles followed pings alone, and a move waited for a copy that a full node can never complete.

**Fix.** Pings say whether a node can write. One that cannot is not the primary while another replica can, is no target
of a move, and is marked down so that new shards avoid it. Its own replica moves without waiting for unwritable
replicas' copies.

**Cost.** One more field in a ping. A drained node still keeps its data until all three current replicas have it, so a
shard's full replicas are drained together.

**Test.** `another_replica_does_the_deferred_work_of_a_full_primary`, and
`full_replicas_are_drained_to_nodes_that_can_write`.
