# The data path has no leader

## Problem

900,000 events/s must be on two of three disks before the robot may forget them, and one dead or
paused node may cost a robot at most 250 ms at p99. The usual answer is a replicated log with a leader.

## Options

| Option | For | Against |
|---|---|---|
| Raft or Kafka-style partitions | Well understood; one total order | An election takes longer than the latency target. The order is wasted: robots have already chosen it. Conflicting tails are overwritten, and here they are the evidence of a fork |
| BookKeeper or Neon: a single fenced writer over a write quorum | No election among storage nodes | The writer would be the robot, so it would send three copies over Wi-Fi, or a proxy becomes the leader again. Recovery truncates |
| Narwhal-style dissemination with a consensus DAG on top | Shows that spreading data and ordering it can be separated | We need only the first half |
| Set union of self-certifying segments (chosen) | Writes are idempotent, any replica coordinates, and a fork's branches meet in the intersection of two quorums | Absence needs care: a set cannot say what it has forgotten |

Merkle-CRDTs and Byzantine causal broadcast also replicate by union, but they discover what is missing
by walking hash links one round trip at a time, and they hold back an entry until its predecessors
arrive. Our chains have dense sequence numbers, so a replica's whole state is normally one range per
robot, and the difference of two replicas is a subtraction. Nothing waits for a citation. Scuttlebutt
and Hypercore follow or ignore one branch of a fork; like Blocklace we keep both and meter the forker.
Hybrid logical clocks play no part in replication: no decision to save or drop depends on any clock.

## Decisions inside that choice

**The store is keyed by robot, not by shard.** A shard is only a row in the placement table. A split
therefore moves no data, and one write-ahead log serves all shards.

**Deferred work is a set difference, not a log cursor.** Repair, stitching, logging and archiving each
ask "which held ranges have I not handled?". A cursor is local to one disk and dies with it; ranges
mean the same on every replica, so any of them can take over.

**Any two replicas make a quorum, not the coordinator and one other.** Requiring the coordinator's copy
would make recovery simpler, but one slow disk would then delay a third of the fleet until each robot
hedged. The cost is a race, found on paper: B confirms to coordinator C, restarts with an old disk,
lists A before A's write lands, and then C counts A and B. So a recovering node first announces its
incarnation to all its peers, which voids its older confirmations, and only then lists them.

**The fence is the control state's version.** A separate fence record per shard was the first plan. It
fails on splits, where a robot changes shard under a stale coordinator. Comparing the coordinator's
version with the epoch of the robot's shard, as the replica knows it, needs no extra state on disk.

**A new shard needs no recovery.** With one node dead, a shard created afterwards could never have
"caught up with both others". A node that has confirmed a control version after its start knows that it
cannot have forgotten anything of a later shard.

**Credits are a window, not tokens.** Tokens leak when a connection dies or a segment is refused. A
window of unanswered bytes needs no accounting, and the node simply does not read what it has no memory for.

**A node with a wrong clock keeps issuing time**, its peers' time. Stopping would leave the robots
connected to it without anchors and their segments without receipts, although two good clocks are at hand.
