# Replica groups

## Problem

The same live load cost 2.3 times as much on 48 nodes as on three. The plan blamed placement: each batch is divided among a node's peers, and placement seemed to scatter
every site. Separately, the busiest of 48 servers wrote 1.72 times the mean in the full-size storm, and the storm ends when that server does.

## The first guess was wrong

A test that expected many peers under the old placement failed: each of 48 nodes had exactly two. The three nodes of a new shard get the same load, so they tie for the
next one, and enrolment had formed groups by accident. On a new cluster with a multiple of three nodes, groups therefore save no message and no CPU. [The cost of a node](node-cost.md) has the real causes.

Everything after enrolment destroyed those groups, because the planner moved single replicas. A cluster of 6,000 robots that grew from 3 to 48 nodes, one at a time, ended with up to 11 peers a node.

## Options

| Option | Result |
|---|---|
| Keep moving single replicas | Up to 11 peers after growth. The code stays, because logs without groups must replay, and for nodes outside the groups |
| Groups that follow from the node ids, such as cuts of a line | Not built. A new node would change most groups |
| A penalty for each pair of peers, without stored groups | Not built. The first step from one group to another raises the penalty, so balancing stalls |
| Replace all three replicas in one epoch | Not built. The primary would hold none of the shard's data, and only restores exercise such a change |
| Stored groups, and a stored destination for each moving shard | Chosen. An epoch still replaces one replica |
| One coordinator for each shard | Not built again. It gained nothing on 12 nodes ([live writes](live-writes.md)), and would give a third of the nodes all verification |

A node outside the available groups may join any shard. That one rule covers four or five nodes, uneven failure domains and the two survivors of a dead node.

These figures are from the planner's tests, with 6,000 robots in 15 sites on 48 nodes. They count copies, and are no timings.

| | Single replicas | Groups |
|---|---|---|
| Most peers of a node, after growth from three nodes | 11 | 2 |
| Copies to gather the 95 shards of that cluster, in 3 and in 48 failure domains | | 118; 148 |
| Nodes that receive a dead node's shards | Not counted | One for each shard |
| Nodes that send them | Up to 11 | 2 |

So the price of groups is repair: its sources are two links. A new cluster had that already. The time of a repair, and the drain on capped links, were not compared:
the machine was too loaded, and the two placements differ only after growth.

## The storm's skew was granularity

A site of 1,000 robots had 21 shards on 16 groups, so some groups had twice the share of others, and the surplus of two sites could meet on one group.
Smaller shards would cost more leaves and more parts in each export. In their place, a site that is on all nodes gets no further shard until those that it has are full, and
each robot goes to the group with the least load of the site. The robots of a large site then differ by at most one between groups, in any order of enrolment.
What remains is which robots are offline, and their rates: about 1.25 times the mean on the busiest of 16 groups (calculated).

The next full-size storm drained in 23.8 s in place of 42.9, and its last four servers wrote 0.92 to 1.08 times the mean. Robots also uploaded over several connections by then, so the two gains are not separated.

## Measured load

A robot's load followed its event rate after 15 minutes, at a factor of two. It now rises after three of five samples of 8 s, and counts stored bytes. It still falls after 15 minutes,
because a break between shifts would otherwise move data twice. In the planner's test, six robots of a small site at 60,000 events/s put over twice the mean on one group, and under 1.3 times after
the splits and moves.

In one run of nine processes, the six robots of a site went from 10 to 10,000 events/s each. The leader split their shard about 35 s later, and two of the parts had reached other groups after 40 s. The audit was clean.
