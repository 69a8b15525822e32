# A full replica was never replaced

**Found by.** A test of six real nodes, of which three were empty.

**Symptom.** After one replica's disk had filled, its shard stayed on two copies for good. When a second disk filled, the shard acknowledged nothing.

**Cause.** The planner replaced only silent nodes, and a full node answers pings. No step knew the size of a shard or the free space of a node, so any move could also fill its target.

**Fix.** A node that has been unable to write for the grace period is drained, in two failure domains if no third has a node. Every node tells the leader its free space and the estimated size of each shard,
and such a move, like the balance, needs room for the whole shard. The store keeps no size per robot, so the estimate is the size before compression.

The first version, 058fbcdf, divided the stored bytes between the robots, and required room for every move. An independent test broke both. Beside a compressible shard, an incompressible one was underestimated,
filled its target and moved back every 20 s. And the garbage of a departed shard inflated the others, so that a dead node was not replaced. The estimate is now an upper one, and a replacement or a drain only prefers room.

An estimate from the shards' loads would have needed no report. It was rejected by reasoning: a site that has closed has no load, and can be the largest.

**Cost.** Pings to the leader carry a few bytes for each shard, and the leader plans every 10 s even if only the disks have changed. A node whose shards have left is empty and writable, so the balance gives it those back
that fit. A disk that is too small therefore fills again later, and its shards are copied again. The estimate is about three times
the size of the reference payloads, so some shards stay on a full disk although they would fit elsewhere. The replacement of a dead node could still [fill its target](replacement-filled-its-target.md).

**Test.** `full_replica_is_replaced_after_the_grace_period`, the planner's `disk_placement` tests, and `estimates_no_less_than_an_incompressible_robot_stores_beside_a_compressible_one`.
