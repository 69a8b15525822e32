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
