# Caches

## Problem

The store had its own FIFO cache for index pages, block metadata, cold blocks and open files. The transparency log used
`quick_cache` with its default options.

## Decision

Both use `quick_cache` through `WeightedCache`. Its options come from reading the library's eviction code; the hit rate
under load was not compared with the FIFO cache's.

| Default of the library | Why it is changed |
|---|---|
| Most of the capacity is for hot values, and the first insertions fill it | Metadata is inserted when it is written and read later. In a full cache it would be evicted before its first hit. With a hot share of 25%, the latest 75% are always present |
| A randomly seeded hasher | Evicted keys are remembered in buckets chosen by their hashes, so hits would differ between two runs of one seed. The log's cache had this fault, once it was full |
| A number of shards that follows the cores | Eviction would depend on the machine. One shard has one lock, as the FIFO cache had |

The query service's `PageCache` is not converted. It hands each page over once, refuses new pages when full, because an
export needs its first ones first, and drops the pages of cancelled exports by age. The library has neither rule.

## Growth in a soak

In an hour's soak a node grew from 0.94 to 1.3 GiB. Heap profiles of two shorter soaks at 29,000 events/s showed no leak.

| Soak | Heap in each quarter, MiB | What grew |
|---|---|---|
| 10 minutes, default caches, no archive | 253, 362, 404, 401 | The metadata cache, to its limit; index pages by 2 MiB a minute |
| 12 minutes, `memory_mib = 1024`, a pass every 15 s | 215, 264, 270, 270; on another node 208, 231, 232, 237 | The log's records by 1 MiB a minute, toward their 64 MiB; the stitcher's digests, to their limit |

The four caches hold 448 MiB, which is about the growth. Most of that was useless with a short hot period: the metadata and index pages of
files that the archive had replaced stayed until newer ones evicted them. The garbage collector now evicts them (2b508e6), with one scan for
all files that went in 5 s. The cold blocks and pages and the log's records still fill their limits over time. Findings grow with the faults, up to their own limit.
The hour's soak of 8a5b72e, now with holds and retention, audited 106 million events without a violation. Its mean memory was flat only in the last twenty minutes, at 760 MiB.
