# Parallel connections for a long backlog

**The problem.** [At full size](../measurements/full-size.md), the busiest robot uploaded alone at 35 MB/s for the last third of the storm. The live load costs 9 to 10 cores meanwhile.

**What it was not.** One robot with 2.3 million events, behind the simulator's round trip of 40 ms and on loopback, drained 330 MB in 5.7 s. That is 58 MB/s with the slow start, on a
loaded host. So the pacer, the spool's reads and the node's windows allow more than 35 MB/s.

**The likely causes**, by arithmetic and not by measurement:

- One TCP connection carries its receive window once per round trip. Half of a 4 MiB buffer in 40 ms, plus the 8 ms between wake-ups of the backlog loop, is 43 MB/s.
- A node serves its backlog connections in turn. The busiest of 800 robots has about six times the mean backlog, so it has most of it left when the others finish.
- Each of 48 coordinators has about 17 of those robots. The bytes of the busiest coordinator are then about 1.7 times the mean, and its two peers cannot take any.

| Option | Verdict |
|---|---|
| Larger socket buffers | Linux limits the request to `rmem_max` and `wmem_max`, which the project does not control. It addresses only the first cause |
| Serve the longest backlog first | It starves a robot whose outage lasted seconds, and addresses only the second cause |
| Credit in proportion to the backlog | Each connection has one waiter in the node's pool, so credit does not decide its share |
| A higher delay target for a long backlog | The pacer's targets act as strict priorities, with the same starvation |
| **More connections for a longer backlog, over all three replicas** | Chosen. It addresses all three causes, and needs no change of the node or the protocol |

Each connection has a pacer window of its own. With one shared window, the first connection to be polled would take all of it, and the others would hold half-written segments.
A further connection takes half of the largest window, and opens only while the robot has about 1 MB/s for each, so a crowded radio gets none.

A long backlog now depends on three nodes in place of one. So a further connection gives its segments back after 2 s without an answer.

In `uploads_a_long_backlog_faster_than_one_connection_can`, the credit limits one connection to 24 MB/s, and three connections carried 58.

## A slow replica

A later run at full size, still with one connection, had another tail. It drained in 42.9 s, and the last robots were not the largest. One server lost 1.8 of its 4 cores to its host and took
100 to 130 MB/s. Its two healthy peers ran at exactly that rate for 35 s, while other servers took 300.

| Cause | Change |
|---|---|
| Backlog held its part of the node's window for up to 1 s for the third copy | It waits only as long again as its quorum took. With a hung third disk and a window of 1 MiB, the simulation's 10 MB took 15.6 s before, and now under 5 |
| The slow server coordinated a third of those robots. The first design opened a connection per 32 MiB and closed it at that size, so the last 32 MiB would have stayed there | One per 16 MiB, up to nine, and each stays to the end |

The slow replica then fetches what it has missed, which costs more CPU than replication, and partly after the storm counts as drained. Until then those entries have two copies.

## The live limit on a disk that slows down

`peak.toml --scale 0.06` met the live limit on tmpfs (127 ms) and not on a virtual machine's disk (565 and 508 ms; bad920cf 434). That disk took 2 GB/s for 4 s, and then about 250 MB/s.
The first guess was that live commits waited behind bulk frames in the device. But no commit took 150 ms, while segments took up to 660. Robots hedged, and a duplicate whose original was not yet
durable made its whole batch wait for all write queues, which held a second of backlog. It now waits for the live queue, and for the others only if its original is not there.

| With that fix, on that disk; two runs each | Live p99, ms | Investigation p99, ms | Drain, s | Thousands of events per core-second |
|---|---|---|---|---|
| Alone (chosen) | 182; 199 | 461; 322 | 8.2; 9.3 | 449; 436 |
| Bulk writers also pause for a late live commit, and then write frames of 1 MiB | 221; 158 | 575; 352 | 18.3; 9.0 | 325; 456 |

The second row is the commit "Make bulk writers yield the disk to a late live commit". It showed no gain, and was removed. An hour earlier, on that kind of machine, one run of bad920cf had 348 on the disk.

Huge pages and no decay of freed pages (`thp:always,dirty_decay_ms:120000`) took the page faults from 430,000 to 25,000, and gained nothing: 422,000 against 443,000 events per core-second on the disk,
and 424,000 against 425,000 on tmpfs, one run each.
