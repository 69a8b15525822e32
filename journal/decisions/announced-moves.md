# Recording after a restart without a Raft majority

## Problem

In a cluster of four with one node dead and another restarted, nothing was acknowledged, although two replicas of the
shard ran. A warehouse with its own three nodes had the same stall when they restarted while cut off.

A restarted node may have an old disk, and so may have forgotten that it was fenced for a later epoch. With a stale
third replica it would then form a write quorum that the new epoch's readers never ask. The only proof that no such epoch
existed was a Raft read. With three voters, one dead and one restarted, there is no Raft majority, and rightly so.

## Options

| Option | Result |
|---|---|
| Four voters in a cluster of four | Fixes that case alone. Four nodes in three failure domains would lose their Raft majority with the domain that has two. No quorum system has both properties: one needs every quorum to have three nodes, the other needs a quorum of two |
| Move a dead node's vote after 5 s | Leaves the stall if both faults are within 5 s, and does nothing for a warehouse |
| Ask the other replicas, and tie each fence's confirmation to an incarnation | Works for the warehouse. Every fence reply and listing needs a vector of incarnations, and it fails with one replica dead, because that one and the restarted one are a fence quorum |
| Announce a move before committing it | Chosen |

Only the last was built; the others failed on paper.

## Design

The leader commits `Announce`, waits until three nodes have stored it, two of them old replicas, and then commits the move
atomically with the announcement's removal. If a move was committed before a node restarted, all of that had happened
before the restart. So the node needs to hear only from a set that meets every such triple: both other replicas, or all
nodes but one. A move that commits after the restart is fenced by the new incarnation, so no incarnations are compared.

A move costs one more Raft entry and a round trip. Nothing changes on the write path once Raft has confirmed the version.

The model was extended first. It finds a counterexample for each of three new planted defects: ignoring a pending
announcement, informing one old replica, and informing no third node.

What remains: "all nodes but one" counts the members that the answering nodes know. If a fifth node joined and took the
shard while both of them were cut off, the restarted node's disk is older than that, and the one node that knows is
silent, it records in the old epoch until it hears otherwise. The rule for three nodes has always had the same limit. The
events are kept and handed off, and until then a query names the robot as incomplete.

## A target that is still starting

A node pings as soon as its control plane runs, before its store is open. The leader moved a shard to such a node 2 s after another
replica had died, and the new set had no read quorum. Had the move also preceded the node's first Raft read, it could not have
known that it had forgotten nothing, and the shard would have stayed unavailable until the dead node returned.

Waiting longer for the dead node to be noticed only narrows the window, since a replica can also die just after a move. So the target
must be *serving*. Pings say so, for the planner, and the answer to the announcement says so again, for the guarantee. Enrolment
places new shards inside the state machine, which knows only `down_since`, so a node now joins as down and stays so until it serves.

## An emptied leader

A former leader with an empty disk never started while another node was down. The survivor offered the committed entries
under the vote for that same node, which Raft takes as a won election, so they were refused; and without a majority no
later term came. A recovering node now stores them under the next term with no leader. Raising a vote is always safe.
Doing so after recovery too would depose a node that has just won an election while its long poll was open.

## What else a cut-off warehouse needed

| Dependency on the centre | Change |
|---|---|
| A node read the clocks of the four nodes after it by id, which could all be unreachable, so it issued no beacons | Live nodes with the same labels come first |
| The audit log's copies were on random nodes, so each request waited for their timeout | Nodes with the same labels come first |
| An export waited 20 s for the witnesses, and 5 s for each read of the log | Without a leader, all reads share 2 s |
| Votes spread over all failure domains, so a warehouse could take the majority with it | Its nodes vote last |
