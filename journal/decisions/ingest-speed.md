# Ingest speed

`docs/performance.md` has the current figures. This entry has the steps from the baseline, `ca947bb`.

## Problem

In a profile of the baseline's storm, verification was only 23% of the nodes' CPU. The async workers
took 47%, and zeroing fresh pages alone 10 to 16%. A node's resident memory reached 4.3 GB. After the first two
changes below, 45 robots still took 0.68 cores, which showed that the cost was per wake-up and per batch.

## Method and its limits

The comparison at scale 0.1 ran on a busy host whose disk bounded the storm, and shows less gain at the peak than
the steps below suggest. Their timings are from 32-core virtual machines that ran nothing else, in the `fast` profile, without the
final audit, one run each. Their hosts differed in processor and load, and equal runs differed by 20%.
So small gains are given as shares of a `perf` profile, taken on a shared, loaded machine. *Peak* is
events per core-second of `peak.toml` at scale 0.1; *steady* is server cores for `steady.toml`.

## What worked

| Change | Commit | Its own gain |
|---|---|---|
| Robots' sockets on event loops that wake at a bounded rate | `af632e5`, `13ccee0` | Not timed alone. Filling one loop at a time, at 3 ms, took live sockets from 5.2% to 3.8% of the peak's profile |
| jemalloc in place of mimalloc, and smaller thread pools | `9a77ac3` | Resident memory in a storm at scale 0.05 fell from 3.0 to 0.75 GB; page zeroing from 10% to under 2% |
| Live batches of 15 ms and commits every 12 ms, in place of 5 and 8 | settings only | Peak 210,000 to 246,000; steady 12.8 to 9.9 |
| Backlog batches of 2 MiB or 25 ms, in place of 2 ms | `6d6cbd2` | Peak 246,000 to 314,000, with the next row and the query engine's changes of the same hour |
| Prefetching each batch's streams; answers without allocation | `e261f91` | About 3% of the steady profile |
| Smaller live batches again (320 KiB, commits every 5 ms) | `7d7accc` | The median acknowledgement fell from 104 to 101 ms; the p99 stayed at 166 ms |

A batch costs about a millisecond of CPU across three nodes: some fifteen thread wake-ups, four
messages and three commits. The baseline's backlog batches held about three segments.

mimalloc keeps pages for each size class of each thread, and asks for huge pages. With 140 threads that
was gigabytes, returned to the kernel and zeroed again every second.

## What did not

| Attempt | Commit | Result |
|---|---|---|
| Our own TLS record layer on rustls's keys, with one copy in place of four | `5b5b0cc`, removed; [later kept](backlog-path.md#the-tls-record-layer-stays) | 2.5% of the peak's profile and 4% of the steady one: too little to maintain such code. The copies that it removed were within the cache; the costly one is the first |
| Packing a live batch into one buffer | `66015c3`, removed | The copy cost 0.6% and saved 0.4% |
| Huge pages for all of jemalloc's memory | setting | Peak 200,000 against 210,000. A quarter of the faults, but more zeroing |
| Two or three async workers in place of ten | setting | Steady 9.6 against 9.6 |
| Waking the simulator's threads once a millisecond, so that a node does not pay for waking them | `44bd19a` | Writing an acknowledgement stayed at 8% of the steady profile |

## Live latency in a storm

The storm saturates the disk, and on some hosts live acknowledgements then took 1.4 to 3.2 s at p99. Bulk
writes now pause in proportion to how late live commits are (`8196587`).

- The first version tolerated 25 ms and paused for up to eight times a write's duration. On a disk that
  other programs delayed, it cut the storm from 2.2 to 0.2 million events/s. Now it tolerates 40 ms and
  pauses at most three times.
- With and without it: p99 160 and 223 ms, with equal drain times, in one run each.
- It cannot help when the disk itself stalls. On such hosts the p99 was 0.9 to 2.4 s with it, and two of
  three drains took 35 s against the baseline's 28 s, so there it may only cost time. That was not isolated.

## Simulator lag in a storm

At scale 0.1 the simulator's lag p99 was 26 ms or more, against the baseline's 4 to 22 ms, which voided those
runs. The suspected cause, from reading the code, is jemalloc purging the drained backlog's 16 KiB pages on the
robots' threads. The simulator now keeps them until the load ends (`dcc5204`). Lag was then 6.5, 18 and 162 ms
at scale 0.05, against the baseline's 4.9 to 11 ms. The change was not timed alone, nor at scale 0.1.

## Fair shares

A backlog frame reserved the node's budget from its first byte. So 600 robots behind one slow uplink could
hold all of it, and a site's throughput followed its number of robots. Each site now has its own share
for receiving, and takes the common budget only for whole frames (`0b79015`). In the unit test, sites of
100 and of 5 robots get equal throughput beside a stalled one.

## Overload

See [overload.md](overload.md).

## What remains

| Share of the nodes' CPU | Peak | Steady |
|---|---|---|
| Verification: zstd, SHA-256, signatures | 36% | 24% |
| Robots' sockets, about half of it in the kernel | 8% | 28% |
| Replication, the store's indexes and deferred work | 36% | 35% |
| Disk writes and reads | 14% | 13% |
| Queries' own threads | 5% | |

The steady profile is flat, and mostly waits for memory: a robot's connection, keys and streams have left
the cache by its next segment, and each segment crosses four threads. Nodes pinned to one saturated core
each saved up to 190,000 events per core-second, against 120,000 unpinned on the same machine. The next step
would be one thread per shard that reads, verifies, replicates and indexes its own robots.
