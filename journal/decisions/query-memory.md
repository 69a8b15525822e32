# One evaluation in bounded memory

## Problem

An answer took about 550 bytes per event, all on the heap. A node reserved that memory first, so queries waited for each other, and
were refused after 5 s. A larger result was evaluated in *slices* of its window, twice. Slices listed no cited context, and refused a
fork, a shard without a quorum, wide time bounds and more than about 2,000 robots. Bundles had no slices. Subjects had a special case of
their own: 120,000 events with 1,000 each had taken a node to 5.8 GiB.

## Options

| Option | Outcome |
|---|---|
| Slices | Built earlier, and removed in "Evaluate any result in bounded memory". Every encoder needed a second entry point, and the answers differed |
| An evaluation that streams | Not built. An entry's upper bound depends on receipts that follow it, the coverage precedes the events, and any entry can become context, so it needs two passes and random access anyway |
| Decoded headers as a cache that is refilled from the segments | Not built. An `Event` lends its strings to every encoder, and 110 bytes per entry would remain |
| A global allocator that is backed by a file | Not built. Whatever a query's thread allocates could later stall ingest on a page fault |
| Vectors that continue in mapped files | Built, as `cbb-spill` |

Everything that grows with the entries is a `SpillVec`, or bytes that were passed to `retain_bytes`. These share one limit per process.
Beyond it they are in unlinked files, whose space is allocated first so that a full disk is an error and not a signal. The algorithms
did not change, so neither does any answer. A node with 4 MiB and a client in memory give the same bytes in every format, which a test checks.

A batch of segments now shares one table of rows, hashes, tokens and names, in place of eleven vectors per segment. Subjects are indexes in that
table, and equal consecutive lists are shared. The reservations, the waiting for them, the spilling of slow responses and the special
case of subjects are gone.

## Measurements

A site of 4,000 robots with 20 s of uploaded backlog: 12.4 million events with payloads of 100 B. Three nodes with 1,024 MiB for queries
and the client share an 8-core virtual machine, with a `fast` build. Each row is one run. Slices refused this many robots.

| Request | Time | Peak heap | With mapped pages | Temporary files |
|---|---|---|---|---|
| `POST /v1/query`, 7.5 GB of JSON Lines | 74 s | 1,295 MiB | 3,221 MiB | 8.1 GB |
| `POST /v1/timeline`, 564 MB | 73 s | 1,364 MiB | 2,382 MiB | 5.3 GB |
| `cbb query --format parquet`, in the client | 62 s | 1,398 MiB | 3,326 MiB | 5.0 GB |
| `cbb verify` of the 705 MiB bundle | 60 s | 1,197 MiB | 2,242 MiB | 4.0 GB |

Six one-core nodes under three site-wide or zone exports a second, with faults, refused none of 249 for memory, where the release had refused 41. They
still refused 15 for overload. The largest node peaked at 1.5 GB.

## What failed

- **The resident size is not the limit.** A thread unmaps the files' pages every 50 ms, and eight cores map 1 to 2 GiB again in that
  time. Those pages are page cache, which the kernel reclaims, but they count in `VmRSS`.
- **That unmapping makes random access slow.** Resolving citations faults several pages each, on one thread, and ordering took 39 of the
  74 s. Resolving them once, sorted by target, should remove most of that, and was not built.
- A hold relied on the quick refusal of a large query to divide its window. It now asks for a query that must fit in memory.
- The simulator's concurrent audits began to share the client's 1 GiB, and so the disk of the nodes that they measure. They have no limit again.

The heap still has about 100 bytes per citation whose target is not loaded, and one robot's re-encoded segments while a node writes their section.
