# A full replica was never replaced

**Found by.** A test of six real nodes, of which three were empty.

**Symptom.** After one replica's disk had filled, its shard stayed on two copies for good. When a second disk filled, the shard acknowledged nothing.

**Cause.** The planner replaced only silent nodes, and a full node answers pings. No step knew the size of a shard or the free space of a node, so any move could also fill its target.

**Fix.** A node that has been unable to write for the grace period is drained, in two failure domains if no third has a node. Every node tells the leader its free space and the estimated size of each shard,
and every kind of move needs room for the whole shard. The store keeps no size per robot, so the estimate divides its stored bytes by payload bytes and entries.

An estimate from the shards' loads would have needed no report. It was rejected by reasoning: a site that has closed has no load, and can be the largest.

**Cost.** Pings to the leader carry a few bytes for each shard, and the leader plans every 10 s even if only the disks have changed. A node whose shards have left is empty and writable, so the balance gives it those back
that fit. A disk that is too small therefore fills again later, and its shards are copied again.

**Test.** `full_replica_is_replaced_after_the_grace_period`, and the planner's `disk_placement` tests.
