# Live writes: one thread from the socket to the acknowledgement

## Problem

A live segment crossed four threads on its coordinator and three on each replica. The profile of `steady.toml` was flat:
verification 26%, sockets 23%, replication and the store 24%, disk threads 16%, deferred work 10%. Most of it waited for memory.

## Method

`steady.toml` at scale 0.25 with 8 s of warm-up and 10 s measured, in the `fast` profile, on an 8-core AMD EPYC virtual machine
that ran nothing else. Each option was a switch in one binary. Figures are thousands of events per core-second. The
same binary gave 128 to 167 within a quarter of an hour, so only neighbouring runs compare.

| Option | Runs | Live p99, ms |
|---|---|---|
| Before | 128, 128 | 137 to 139 |
| Sockets, batching, verification, replication and the log writer on one thread | 147, 132 | 141 to 147 |
| Batches every 24 ms, in phase on all nodes so that one sync serves three, on the old threads | 132, 126 | 154 to 160 |
| Both | 147, 144 | 154 to 158 |
| Both, waking every 6 ms in place of 3 | 143, 150 | 162 to 166 |
| Both, and live data written once: the log stays the data file | 147, 137 | 160 to 213 |
| Both, without any prefetch | 148 | 154 |

We expected most from fewer batches and syncs, and from the second disk write. Neither gained anything that these runs can
resolve, and longer batches cost the latency budget. The cost is per segment: a robot's socket, keys and stream have left the
cache by its next segment, on whichever thread.

## What was built

Each live event loop owns its robots' connections, its batch and its own connection to each peer. It verifies a batch itself if
that decompresses to at most 2 MiB, for at most half of its time; other batches go to the pool, so one loop does not cap a
node. The prefetches and one kind of event loop are gone.

| Cluster | Before | After |
|---|---|---|
| 3 nodes, a loop verifying for a third of its time | 148, 138, 129 | 162, 137, 144 |
| 3 nodes, for half of its time | 167, 174 | 192, 160 |
| 12 nodes, for a third | 76, 84, 75 | 89, 93, 90 |

With a third, a third of the batches still went to the pool. Those runs are too noisy for three nodes, so both binaries then
ran at the same time on one machine, at scale 0.2, where the host's noise is common to both:

| Pair | Runs |
|---|---|
| Before, after | 165 and 177; 157 and 170; 152 and 168: a gain of 7 to 10% |
| After, and after with each loop pinned to a core | 167 and 175; 160 and 162; 165 and 171. Not kept: 3% does not pay for a node that cannot leave a busy core |

## What did not help

| Attempt | Result |
|---|---|
| Every robot of a shard prefers the shard's first replica, so that a batch has fewer peers | On 12 nodes 92, 86 and 88, against 89, 93 and 90. It would also put all of a shard's backlog on one node's link, because a robot's backlog follows its live connection. Not kept |
| Huge pages for all of jemalloc's memory | 171 and 149, against 192 and 160 |

## Writing once

A memtable is still rewritten by robot, because a block is then one read in place of 32, and keeping the log gained nothing
above. A disk that cannot take the second write keeps the log as the data file.

## What remains

Of the nodes' CPU, acknowledgements take 13% in `sendto`, which on loopback includes the robot's side of TCP, and `recvfrom` 4%.
Copies take 8%. No other function has over 3%, except zstd.

[The partitioned store](store-partitions.md) has the next round: the mutex, the timers, shared frames and io_uring.

At the peak, page faults were 12% of the first seconds of a storm, while the heap grew to 450 MB a node. That is about 3 core-seconds whatever the storm's size.
