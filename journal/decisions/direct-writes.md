# Direct or buffered writes

## Problem

A node writes backlog once and live data twice, and syncs before it acknowledges. Buffered writes
copy every byte into the page cache and allocate its pages. Direct writes need aligned buffers, and
leave nothing in the cache for queries.

## Options

Both exist; `storage.direct_io = false` selects buffered writes. One run each at commit `40633f3`, on a
32-core virtual machine whose three nodes shared one disk, without the final audit:

| | Direct | Buffered |
|---|---|---|
| `peak.toml` at scale 0.1: events per core-second | 210,000 | 187,000 |
| Time until the storm was acknowledged | 19 s | 27 s |
| Median investigation in the storm | 369 ms | 250 ms |
| `steady.toml`: events per core-second | 64,000 | 56,000 |

Runs of the peak on that machine differed by up to 20% with the load of its host, so the sizes are
uncertain. We had expected a larger gap from the cost of the writes alone (0.3 against 1.9 ns a byte).

## Decision

Direct writes are the default, since ingest is the larger cost and a storm would evict the indexes from
the page cache. Buffered writes make investigations of the latest minutes faster, and suit a file
system without `O_DIRECT`.

Not tried: writing live data once, by keeping the log as the data file. It would halve the steady disk
traffic, but one robot's 30 s would be 300 scattered reads instead of about 30.
