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
