# The backlog path

## Problem

The peak is mostly backlog, and its events per core-second had not improved since release 0.1.0. The floor is about 800,000.

## Method

`peak.toml` at scale 0.04 (16 million events) in the `fast` profile, on an 8-core AMD EPYC virtual machine with AVX-512 that ran
only the benchmark. `perf` sampled the three nodes with kernel stacks until the storm was drained. Figures are ns per event over all
three. The machine's speed drifts by 15%, so a single change is judged by its own functions, beside zstd's time in the same run.
The baseline is `2689e8a`.

| ns per event | Baseline | Now | Floor |
|---|---|---|---|
| zstd | 350 | 330 | 290 |
| SHA-256 rounds | 235 | 200 | 180 |
| Decoding headers, laying out blocks, checks, the stored record | 350 | 325 | |
| Robots' backlog sockets, with decryption | 80 | 90 | 55 |
| Replication: TCP, TLS, copies, checksums | 385 | 375 | 305 |
| Disk threads, live commits included | 170 | 140 | 145 |
| Page faults | 275 | 130 | |
| Live event loop | 190 | 160 | |
| Queries, stitching, logging, Raft | 315 | 245 | |
| **Total** | **2,350** | **1,990** | **975** |

**That table overstates the gain.** Its baseline was one of the machine's first runs, whose pages the host had never mapped, and
sampling kernel stacks slows a run. Alternating runs without the profiler show no gain on `peak.toml`, and the target of 1.6 times
is missed. They also contain that hour's changes to the store, the scheduler and queries. All audits were clean.

| Thousands of events per core-second | Baseline | Now | Drained after, s |
|---|---|---|---|
| `peak.toml` | 589, 478, 525 | 537, 518, 523 | 7.7 to 8.7; 6.7 to 6.9 |
| `peak-incompressible.toml`, scale 0.03 | 351 | 327* | 10.6; 9.8 |
| `peak-recorded.toml`, scale 0.03 | 517 | 493* | 6.8; 6.5 |
| `peak-uneven.toml`, scale 0.03, not alternating | 237* | 302*, 366 | 60.3; 15.3, 13.4 |
| `peak.toml` on 12 nodes | 370*, 427 | 419* | 9.9, 8.1; 8.2 |
| `peak.toml` on 24 nodes | | 375 | 8.5 |

A star marks a profiled run. These runs still had the primary-only cache described below. Twelve nodes keep 80% of three nodes' figure, and 24 keep 71%, with only 13 robots a node. Backlog costs the same
on twelve. The difference is each node's live ticks and commits (200 ns), its first buffers (45) and its runtime's wake-ups (60).

## What worked

| Change | Its own gain |
|---|---|
| The limit of transfers falls towards 16 MiB while backlog takes over 100 ms | Behind a saturated CPU the queue filled its 64 MiB, and each replica's its share of three such queues. A fresh page costs 14 µs on this machine. A fixed 16 MiB took faults from 275 to 105 ns at an equal drain time, but would cap a large node at about 300 MB/s. After a run that had touched the same memory, faults cost a third or less, and then so does this gain |
| A robot may have 16 MiB unanswered, in place of 4 | Acknowledged after 6.4 to 7.0 s in place of 7.8 to 8.6. Live traffic and queries, a quarter of the CPU, count for that much less time |
| A bulk record of 24 KiB starts a block | Two backlog records shared a block, and the index has only its last seal. The log's reads of the others took 30 ns, and now 3 |
| A tree takes 2,048 records of a stream, in place of 1 MiB of metadata | `peak-uneven.toml` was acknowledged after 15 s and logged after 62 s; now after 15.3 s. We had blamed the robot's window |
| Two chains advance side by side | 57 to 36 ns. As a function with two callers the rounds were not inlined, and gained only 10 |
| Messages are padded in windows, so the kernels take only whole blocks | Equal with AVX-512: the copy costs what the masked loads did. With the chains, on the SHA extensions alone, the best of six runs without zstd went from 636 to 533 ns for backlog and from 732 to 607 for live segments |

## What did not

| Attempt | Result |
|---|---|
| Encrypting from the records and decrypting into the frame, without a copy (the commit "Encrypt from and decrypt into the caller's buffers") | The copies fell by 52 ns and AES-GCM rose by 45. They were cache misses, and moved |
| Caching backlog's metadata only on the shard's primary (the commit of that name) | It saves two replicas 7 B per event. With it, the runs above had investigations of up to 205 to 972 ms, against the baseline's 99 to 140, and a query checks citations on any replica. Removed. A later switch for both this and the shorter queue did not confirm that cause, nor any gain in CPU once the host had mapped the pages: 550, 562 and 510 thousand with them and 645 and 530 without, investigations of up to 126 to 185 ms either way, and 409 to 450 MB resident against 477 to 518 |
| Prefetching each lane's next block | 62 ns before and after |
| Writing hash prefixes and tokens so that no load waits for unaligned stores | Not resolvable |
| Reno in place of the machine's BBR between nodes | 84 ns less, which were pacing timers. Not kept: the operator chooses the algorithm, and one that fills queues may delay live segments on a real link |

Not built, because the profile bounds their gain: writing a replica's received frame to the disk without a copy (two thirds of 37 ns),
and descriptors in place of summaries (one summary per 640 events). Robots' backlog already reaches all three replicas.

## The TLS record layer stays

One binary ran either our record layer or `tokio-rustls` on the nodes. Both ran `steady.toml` at scale 0.2 at the same time, which
saturated the machine, so the live p99 was 233 to 328 ms. Thousands of events per core-second were 129 against 121, 130 against 123 and
126 against 120: a gain of 5 to 7%. At the peak, one profile of each differs by 55 ns, or 3%.

## What remains

The profile is flat. A replica's frames of 2 to 4 MiB still fault for 57 ns, probably because their sizes vary. Chains in 16 lanes would
save 20 ns, but need 16 decoded segments, which exceed the second-level cache. zstd, the rounds, the ciphers, the checksums and the
kernel's copies are about 750 ns. A decoder of our own could be faster than libzstd, but every verifier must accept exactly the same frames.
