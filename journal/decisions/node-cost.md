# The cost of a lightly loaded node

## Problem

`node-count.toml` cost 2.46 times as much on 48 nodes as on three, and the target was 1.4. `parked.toml` was to cost half, and `steady.toml` was to reach 1.45 times the efficiency of bad920cf.
**All three targets are missed.** [Placement was not the cause](replica-groups.md#the-first-guess-was-wrong).

In a profile of 48 nodes at half scale, the live loops had 64%, the main runtime 18% and the disk's threads 15%. Verification had 17%, against 30% on three nodes.
No function had over 3%, except the zeroing of the memtables' first pages, at 6.5%. That ends when a node has filled two logs, which takes longer than the run. The rest is
ordinary code with cold caches: a node woke 385 times a second on that loaded machine, for about 200 segments.

## Method

`--profile fast`, on 32 cores without AVX-512. The variants of a table ran at the same time, three times, each with a clean audit. The host was busy in
all but the first comparison, so only figures of one round compare. On the development machine, at a load average of 100 to 340, no such difference could be resolved.

## Attempts for a light node

`node-count.toml --scale 0.25` on 12 nodes, which have the load of one of 48 each.

| Variant | Server cores | Live p99, ms | Decision |
|---|---|---|---|
| Batches of 12 ms, as before | 1.62; 1.75; 1.70 | 174; 174 | |
| A small batch waits for a shared tick of 36 ms | 1.45; 1.52; 1.52 | 193; 193 | Kept: 10 to 13% less |
| The same with 72 ms | 1.26; 1.32; 1.31 | 221; 223 | A further 13%, but a storm needs that slack below 250 ms. `small_batch_interval_ms` selects it |
| 36 ms, and the live loop wakes every 8 ms in place of 3 | 1.32; 1.42; 1.37 | 199; 201 | A further 7 to 10%. Not kept: it delays each hop of an urgent event, and widens every time anchor |
| 36 ms, and one thread in the main runtime | 1.42; 1.49; 1.49 | 190; 190 | 2%. Not kept: stitching a storm would delay Raft |

In the third round the p99 was 467 to 500 ms for every variant. The gain of the shared phase was not separated from that of the longer wait.

| `node-count.toml` for 8 s, alternating | bad920cf | 6be9668b |
|---|---|---|
| Cores on 3 nodes | 2.53; 2.51; 2.52 | 2.29; 2.23; 2.27 |
| Cores on 48 nodes | 6.21; 5.98; 6.28 | 4.72; 5.08; 4.58 |
| Live p99 on 48, ms | 170; 170; 172 | 184; 184; 184 |
| Busiest of 48 over the mean | 1.19; 1.31; 1.34 | 1.36; 1.35; 1.31 |

A factor of 1.4 allows a node 20 ms of CPU a second beyond its share of the work, and it takes 54. All variants together would give about 1.6 (calculated), at the latency limit.

**At full size the tick showed no gain.** On 48 servers, with three times this load on each, a live loop used 0.145 cores after the storm, against 0.151 before the change, and the live p99 was 203 ms against 190.
Those are single runs with other changes between them. The cause is not traced. Urgent events and zone changes end the wait, and `node-count.toml` has no urgent events, which is a guess.

One message for each peer and tick was not built. The main runtime's 130 wake-ups a second are spread over stitching, log heads, pings, clocks and a dozen timers, and with two peers few probes share a destination.
Letting the outbox and the leader's loops sleep until they have work would remove 18 of them. That was written and not kept, because its gain is below what these runs resolve.

## As few event loops as the load needs

A node dealt its connections to the live loops in runs of 1,024. A parked fleet so kept four loops waking, and each had batches and messages of its own. Assigning new connections by load would
not do: a fleet connects while it is parked, and then starts its shift. So a connection is a boxed future that moves between loops, and the first loop's CPU time sets how many are active.
The wait for a core counts too, up to that CPU time, because one loop of the [large fleet](../measurements/full-size.md#the-large-fleet) was saturated at 65% of a core. That rule came after the runs below.

| Server cores, `parked.toml` for 10 s | Round 1 | 2 | 3 | Live p99, ms |
|---|---|---|---|---|
| bad920cf, alone before the others | 1.74 | 1.56 | 1.25 | 133 |
| The shared tick, on four loops | 1.49 | 1.23 | 1.31 | 152 to 154 |
| The shared tick, on the loops that are needed | 1.18 | 0.94 | 1.01 | 154 to 156 |

That is 21 to 23% by itself, and 0.60 to 0.81 times bad920cf. In a profile before it, sending to sockets had 12%, verification 14%, the store 11%, and trees, stitching and anti-entropy 11%.

## The steady load

`steady.toml --scale 0.5` for 10 s gave 98,000, 114,000 and 125,000 events per core-second, against 87,000, 97,000 and 117,000 for bad920cf, whose first run did not qualify. That is the 1.11 of
[the key cache and ring](cipher-and-signature-cost.md), within the noise. A busy loop keeps its batches of 12 ms.

| Candidate | Share of a profile with AVX-512 | Outcome |
|---|---|---|
| Copies into log frames and data files, with their page faults | 9.6% | Half is the first use of memory. Both ways to avoid the copy [gained nothing earlier](store-partitions.md#what-did-not-help) |
| Copies of TLS and frames | 2.8% | Not changed |
| A decompression buffer that copied its old contents when it grew | 0.7% | Removed; too small to time |
| Counting the process's cores ten times a second | Up to 1% on a light node | Now once a second; too small to time |
| Cache misses on each robot's state | 4.5% in publishing a log frame alone | Prefetching was built and removed; see below |
| A flat connection loop | The connections' tasks have 6.6%, which includes their reads and TLS | Not built. It could remove only a part of that |
| Followers that index lazily | Inserting, publishing and parsing records have 9.6% on all three replicas | Not built. A follower would have to index before a query, a repair or a failover, for at most two thirds of that |
| A dictionary | Decompression has 5.7% | [Tried on two recordings](codec-and-dictionary.md#a-dictionary-for-live-segments), and not built |

The commit "Overlap the cache misses of a live batch" prefetched a connection's future, a batch's streams and blocks, and the records of a flush. `steady.toml --scale 0.2` for 12 s,
side by side on a quiet machine, gave 110,600, 114,100 and 113,200 events per core-second with it, and 105,400, 112,900 and 112,700 without. Prefetching 4 KiB of each record in place of 512 B gave
107,600, 115,400 and 112,600. That is within the range of the runs, so its unsafe code was removed again.

## rustls's record layer, again

A test's server thread used either layer on loopback, five times in turn, on the loaded machine with AVX-512. Our code had optimization level 1, and rustls level 2.

| Median (range) of that thread's CPU time | Ours | rustls |
|---|---|---|
| A frame of 3,200 B and its answer, over 2,000 connections | 18.0 µs (13.4 to 19.4) | 19.9 µs (19.0 to 23.6) |
| Receiving and sending 2 MiB | 2.4 ms (2.1 to 3.1) | 2.5 ms (2.4 to 2.9) |

The median differences within a pair come to about 3% of both loads (calculated), and whole clusters [gave 5 to 7%](backlog-path.md#the-tls-record-layer-stays). Ours stays: that is not clearly below 3%, and this test favours rustls.
