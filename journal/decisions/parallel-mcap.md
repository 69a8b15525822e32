# MCAP chunks are compressed in parallel

## Problem

`cbb query --format mcap` took six times as long as an export, and over twice as long as any other format. `mcap::Writer` encodes,
checksums and compresses every message on the thread that appends it.

## Options

| Option | Outcome |
|---|---|
| zstd's worker threads, an option of the library | Not built. They divide one chunk, so chunks would have to be many megabytes, which slows seeking. The threads are outside a node's query pool, and encoding stays sequential |
| One library writer per part | Not built. Every chunk would repeat its schemas and channels, and the summary would still be ours to write |
| Channel ids before the first part | Not built. A message's channel depends on its payload, so that reads every payload twice |
| A container of our own, with the library's record types | Built. Parts are encoded in parallel, get their channel ids in order, and are compressed in parallel, each as one chunk |

A unit test compares the container's messages, indexes and statistics with those of the library's writer, and checks its three kinds of CRC.
The Python tests read exports with `mcap` and `rosbags`. rosbag2 was not run again.

## Measurements

Three nodes and the client share an 8-core virtual machine, with `fast` builds. The query selects 40 robots for 30 s, a bundle of 41 MB, and
writes a file. Each cell has the medians of three rounds of five commands, with the builds in random order. CSV also gained: it doubles quotes
without a search, and matches the words of dates without a list. Its bytes are unchanged. JSON and Parquet did not change, and show the noise.

| ms | Before | After | With 12 parts in progress, not 8 |
|---|---|---|---|
| `export` | 150, 150, 158 | 149, 164, 153 | 145, 161, 154 |
| MCAP | 897, 969, 990 | 365, 408, 408 | 418, 422, 415 |
| CSV | 384, 450, 413 | 364, 371, 381 | 397, 393, 416 |
| Parquet | 434, 424, 424 | 440, 443, 431 | 381, 408, 424 |
| JSON | 366, 391, 352 | 377, 348, 363 | 333, 347, 352 |

## What failed

- **The target of 1.5 times an export is missed: the formats take 2.1 to 3.0 times as long.** In a profile of a CSV query, the plan arrives after 100 ms,
  receiving and decoding end at 260 ms, and linking and ordering, mostly on one thread, at 320 ms. So no encoder can reach it.
- **More parts in progress** were slower for MCAP and CSV, and take more memory on a node. Parquet's row groups were already parallel.
- **One allocator arena in place of four** changed nothing measurable, although clearing fresh pages took up to half of the samples in some runs.
- MCAP still spends about 30 ms on one thread before its first part, to assign times and find schemas.
