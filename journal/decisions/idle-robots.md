# Idle and slow robots

## Problem

6,000 robots that record nothing took 1.2 cores on three nodes, or 200 µs per heartbeat. The samples were spread over
sockets (24%), replication (23%), the disk pool (21%), periodic work (21%) and verification (10%). A fifth was waking
threads: heartbeats arrived evenly, so every batching timer and every sync ran at its full rate for a few segments.
The seal interval, the width of time bounds and the time until an idle robot is covered had to stay.

All figures are from three nodes and the simulator on one 8-core AMD EPYC virtual machine, `--profile fast`, for 20 s, with
six sites of 1,000 fixed robots and `emission.rate_hz` 0 or 1.

## Changes

1. **Shared phases** (0752eda). An idle robot moves one heartbeat forward to a multiple of a fifth of its interval on its
   hybrid logical clock, and keeps that phase. That clock never steps back, unlike the time estimate, whose jitter would
   cause extra heartbeats. No message changes, and older robots merely keep their own phase.

   | Phases per second, one run each | 1,000 | 10 | **5** | 2 |
   |---|---|---|---|---|
   | Server cores | 1.16 | 0.84 | **0.79** | 0.76 |

   Fewer phases gain little and make larger bursts, on the nodes and on a site's Wi-Fi. The gain should shrink on nodes that
   busy robots keep awake anyway; that was not measured.
2. **No segment for an anchor alone** (0752eda). A time request shares the write of a segment, so its answer arrived just after
   that seal and was sealed by itself 100 ms later. It now waits for the next event or heartbeat, as an idle robot's always did.
3. **Recent seals and metadata without a thread hop** (43a8e42). The tree builder submitted one job per stream to the disk pool
   (2.9% of the samples), and it and the stitcher decoded all of a block's summaries for its last two (1.6%).
   The gain by itself is within the noise: it is the column for 1,000 phases.

| Alternating runs | Before | After |
|---|---|---|
| Idle: server cores | 1.36; 1.28; 1.16 | 0.78; 0.81; 0.72 |
| One event a second, Poisson, 400 B: server cores | 1.54; 1.58; 1.58 | 1.40; 1.30; 1.37 |
| The same: hot bytes per event and copy | 1,697 | 1,627 |

## Rejected

- **A longer anti-entropy interval for many streams.** Anti-entropy was only 2.8% of the samples, and the third copy would wait longer.
- **Shared phases for a slow robot's first seal.** It would halve the time in which events share a segment: 17% more
  segments at five events a second (calculated).
- **Answering a time request together with the acknowledgement.** It saves a third of the packets to an idle robot, but widens its time bounds.
- **No standby connection while idle.** Its ping is one exchange in 20 s, and now goes out with a heartbeat. A parked
  robot that is hit needs the failover as much as any other.

A quarter of the CPU was not reached: the robots' sockets alone take 0.25 cores.

With the live path on one thread (9941fa1), one run each: 0.72 cores idle, and 1.12 at one event a second. With the archive
on, such a robot stores 505 B per event (1,200 robots, 60 s).

## Second round

Callers in a profile of 6,000 idle robots, as shares of all samples:

| Work | Share | Cause |
|---|---|---|
| Sending to sockets | 22% | In 2 s a robot gets two acknowledgements and one time reply. On loopback this includes their delivery |
| Receiving, and the rest of a session | 10% | |
| Verification | 10% | One signature per heartbeat, 6% |
| Replication and the log writer | About 15% | |
| Leaves; stitching; anti-entropy | 7%; 6%; 5% | |
| The disk's threads | 9% | Half is the rewrite of memtables |

**One peer per round of anti-entropy** (392cf77). Whatever is saved and missing on one replica is on both others, so each round lists one of them, in turn.
That halves the listings and delays no saved copy; a segment that only one replica has waits a round longer. The table is from after it. Its gain is within the noise:

| 6,000 robots, alternating | 0.1.0 | 2689e8a | bda5bf5 |
|---|---|---|---|
| Idle: server cores | 0.79; 0.74; 0.77 | 0.54; 0.52; 0.54 | 0.49; 0.52; 0.62 |
| `parked.toml`, one event a second: server cores | 0.99; 0.95; 0.86 | | 0.72; 0.69; 0.71 |
| The same: archived bytes per event, from one pass over 35 s | 504 | | 481 |

A quarter is 0.19 cores, and the sockets and signatures alone take that. What is left would change a promise:

- **Acknowledging a heartbeat with the next time reply** would save two of three sends, about 18% (calculated). The robot would then notice a stalled
  node up to 2 s later, and be covered that much later. It also needs a new version of the robot protocol. Not built.
- **Fewer seals, anchors or leaves.** They are most of a parked robot's bytes. In two minutes of 75 robots, an event had about 140 B of payload, 66 of signature,
  48 of anchors, 63 of log, 35 of index and digests, and 24 of fields. Only the index's copy of each anchor, 22 B, is redundant.

## A later profile

A debug build ran `parked.toml --scale 0.5` on a loaded machine with AVX-512. The live threads had 69% of the samples, the main runtime 16% and the disk's threads 12%.
The kernel had 29%, with 5.6% in switching tasks. `memmove` had 4.0%, and no function of the product had over 1.2%. No local change was tried.
