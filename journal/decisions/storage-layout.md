# Storage layout: unchanged segments while hot, one recompression into the archive

## The problem

A copy should cost no more than zstd level 3 of the payloads in 64 KiB blocks plus 32 B per event. For the
reference payloads that is 140.5 + 32 = 172.5 B. `cbb bench scenarios/steady.toml` stored 235 B. A live segment
has 15 events, so it compresses badly, and each has its own envelope, seal and summary.

All figures here are from a shared, loaded 32-core machine. Bytes are exact; CPU times are noisy.

## Who recompresses

`steady.toml` at scale 0.1, 4.93 million events, one run each, with the CPU time of all nodes until the last pass ends:

| Option | B per event and copy | Copies | CPU seconds |
|---|---|---|---|
| Nobody: the log is only regrouped into blocks per robot | 235.4 | 3 | 76 |
| Every replica, on its own disk (`local_compaction`) | 165.1 | 3 | 202 |
| The primary, once, into the archive | 168.0 | 1 | 139 |

The archive is the production design: 168 B in place of 706. Its figure includes the last seconds of the
transparency log and files that were not yet collected; the encoding is the same as in the row above.

`local_compaction` stays behind a switch (3d95f15 added it). It saves 30% of the disk, and nearly triples the CPU.
Three copies of today's fleet would still be 38 TB a day, so it postpones a full disk and replaces no archive.
It suits a small fleet without an object store. So a default cluster without an archive misses the size target.

The design suggests keeping only one seal per second. All are kept: they cost about 5 B per event at 150 Hz,
each leaf of the transparency log binds the seal at its end, and each seal's receipt bounds its events' times.
Keeping them makes answers identical across tiers, which the tests assert. The price is highest for slow robots: a
recording with one event per seal pays 64 B per event for signatures.

## Indexes that do not grow with the history

A node keeps one index entry per robot and pass, on disk, in the same kind of tree as hot blocks. Reading the first
implementation showed three faults, fixed in efe7aad. Their sizes are calculated, not measured.

| Fault | Effect over 13 months | Fix |
|---|---|---|
| Indexes of extents were merged with indexes of hot blocks | Each import kept a merged index of about 14 MB of dead entries for ever | Two separate families of indexes |
| Each import wrote its own file | Up to 57,000 files in a manifest that every flush rewrites | An import absorbs an index below 4 MiB |
| A data file was rewritten as soon as 60% of it was archived | Up to 40% was copied minutes before another primary released it | Wait two hours, unless space is low |

After that, 9,504 real hourly passes over 8 robots left 6 files, and ten times the history changed neither the start,
the memory nor a search (`long_history` example; docs/performance.md). The index costs 318 B per robot and hour.

Hot files are dropped whole, so with passes every 15 s a node's directory stayed between 595 and 985 MB while the same
load without an archive grew steadily to 1,342 MB in a minute.
