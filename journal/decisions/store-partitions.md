# A partitioned store, and what else was tried on the live path

## Problem

After [live writes](live-writes.md), ingest, flushes, queries and repair still shared one mutex, under which a flush and the stitcher
scanned every stream. The log writer batched a second time, for 5 ms. Of the store's 43 files, 22 imported each other through one context.
The aim was 1.7 times the events per core-second of release 0.1.0 at the steady load, with a live p99 of 150 ms. **The CPU did not improve; the latency on a slow disk did.**

## Method

`steady.toml` in the `fast` profile on an 8-core AMD virtual machine. Its host was busy: release 0.1.0 reached 70,000 events per
core-second at scale 0.15, against 142,000 at scale 0.25 on such a machine earlier.

Two methods misled us first. At scale 0.25 the machine was saturated, with a median acknowledgement of 200 ms, and every option
used the same CPU. Two clusters side by side saturated it too. So one cluster ran at scale 0.15, and its nodes changed between the
options every 0.7 s. Those figures are changes in CPU time over 15 to 32 rounds, with their standard errors.

## What was built

| Change | Commit | Its own effect |
|---|---|---|
| Streams in 64 partitions by robot. Each has its own pointer to the catalog, so a snapshot is consistent under that partition's lock alone. An insert takes the write queue's lock once per batch. Live commits have no interval | `ddc3c4c` | Side by side with its parent: 18% more CPU, 1% less, and 2% less with the interval restored. Not resolved |
| Layers in place of the context: disk, tables, writers and repair, reader, inserts and maintenance | `ddc3c4c` | The largest import cycle fell from 22 files to none. The source grew by 240 lines |
| Each partition lists the streams of each log, and those that changed, so neither a flush nor the stitcher scans all streams | `ddc3c4c`, `2dcab4c` | Not timed: at the steady load every stream changes |
| The rewrite of a memtable runs at twice the rate of new data, and each log closes at a random 88 to 100% of its limit | `2ccbe9c` | See below |

A record is accepted under its partition's lock, and queued a moment later. A duplicate on another thread must not be confirmed in between.
So inserts share a read-write lock, which such a duplicate and a barrier take exclusively before they read the queues' counts.

There is still one write-ahead log. One for each event loop would multiply the syncs of a disk that is already the cause of the outliers.

| Scale 0.15, alternating, clean audits | Events per core-second | Live p99, ms | Worst, ms |
|---|---|---|---|
| Release 0.1.0, in the `release` profile, which is about 10% faster | 69,529; 74,282; 70,947 | 158; 147; 145 | 255; 229; 190 |
| `bda5bf5`, in the `fast` profile | 69,254; 70,643; 69,679 | 154; 152; 152 | 184; 183; 198 |
| The same, with loops that never sleep | 68,108; 64,397 | 143; 147 | 173; 179 |

## Flushes and the log

Replicas get the same bytes, so all three flushed at the same moment and at the disk's full speed, and no quorum hid it. Alternating
runs at scale 0.12, with each node's disk limited to 100 MB/s, of which live data and its rewrite need 52:

| | Live p99, ms | Worst, ms | Peak RSS, MB |
|---|---|---|---|
| Full speed, at once | 236; 233; 229 | 327; 278; 266 | 419; 430; 420 |
| Paced and staggered | 195; 186; 184 | 233; 252; 221 | 497; 478; 465 |

Then, in another series:

| | Live p99, ms | Events per core-second |
|---|---|---|
| Writes of 4 MiB | 178; 164; 180 | 70,751; 87,210; 67,097 |
| Writes of 1 MiB, which were kept | 158; 152; 158 | 69,284; 82,092; 65,831 |
| No rewrite | 154 | 63,730 |

The outliers of 1 to 2 s on a shared disk at the full load were not reproduced, so this may not remove them.

## What did not help

| Option | CPU | Decision |
|---|---|---|
| io_uring for robots' live sockets: multishot receives, and one call per wake-up for all sends (`b0eb0ea`) | Side by side with epoll: 0.4% less, 2% more, 4% more | Removed in `b845d1e`. It saves only the entries into the kernel; TCP and cold sockets cost the same. Containers often forbid it |
| The replication message is one aligned buffer, which all three replicas append to their logs unchanged (`59d363b`) | -0.1 ± 2.6% | Removed in `7641b58`. The write into cold memory only moves to the event loop, which needed 3% more. It also needs padding and a new log format. It still checked each record's checksums and decoded its summary, which are about 1.5% of the profile |
| Loops that never sleep | +7.6 ± 2.6% | The sleep stays |
| One tick, by waking every 6 ms without a batch timer | 13% more, in one pair side by side | Two timers remain. Sockets are polled every 3 ms, because that delay widens a robot's time anchors, and a batch is four such ticks |
| Batches of 6 ms | -1.3 ± 4.2% | |
| Batches of 24 ms | -7.4 ± 3.4% | Not the default: it adds up to 12 ms to acknowledgements and receipts. `ingest.live_batch_interval_ms` selects it, up to 320 KiB a batch; this run allowed 640 |
| The same, in phase on all nodes, so that one sync serves three batches | -7.7 ± 3.9% | No gain from the phase |
| Non-temporal stores into frames | +2.1 ± 1.9% | |
| Prefetching a batch's streams and blocks | -2.6 ± 2.3% | |
| No prefetch of a signature's key table | +1.1 ± 2.6% | Not resolved, and left as it is |
| Huge pages for the heap | 2% less and 1% more, side by side | |

## What remains

The cost is per segment, and flat. After copies (10%) and zstd (6%), no function outside the scheduler has 2%. The store's own state is about 5%
of the profile and the connection's task about 6%, nearly all first touches of cold lines.

The stitcher and the tree builder still read each record's metadata again, up to 2 s later. That is about 2% of the profile. Feeding them at the
commit was not built: it would touch their state of a stream once per record, in place of once per twenty. The tree builder and anti-entropy still
list each shard's streams every 2 s, because a tree and an inventory name them all.
