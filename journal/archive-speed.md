# The CPU of archiving

## Problem

The archive nearly doubled the servers' CPU. In a profile of `steady-archive.toml`, the encoder's threads had 38% of
the samples. They decompressed each block again, rebuilt every segment, hashed every entry and recomputed summaries
and digests. Page faults and the kernel's zeroing of fresh pages on the runtime's threads had another 5%.

## Changes

1. **Compare entries instead of rehashing them** (687a9b3). Ingest has verified each record, and checksums cover it
   since. Hashes, summaries and digests are functions of the entries and of the hash before them, so the check
   decompresses the block and compares every entry, seal and receipt with the input. A test flips each bit of a block, and
   requires that it is either refused or gives identical records. The check no longer notices a record that was wrong
   before its checksum was computed. Such a record used to be stored verbatim; now it damages its block, which `cbb scrub` finds.
2. **Upload the blocks' own buffers** (056eaf3). Copying them into one growing buffer was 3.1% of all samples, nearly all
   of it page faults.

`cbb bench scenarios/steady-archive.toml --scale 0.25 --set run.duration_s=30`, three nodes and the simulator on one
8-core AMD EPYC virtual machine with AVX-512, `--profile fast`, alternating, every audit clean:

| | Before | After (0752eda) |
|---|---|---|
| Events per core-second | 60,600; 60,300; 64,200 | 74,400; 72,600; 75,300 |
| Live p99 in ms | 315; 303; 332 | 287; 377; 252 |
| Stored bytes per event | 163.8 | 165.7 |

Without the archive, one run gave 114,700, so archiving fell from about 7.5 to 4.8 µs per event. "After" also has
43a8e42 ([idle robots](idle-robots.md)). Single runs under the profiler gave 61,900 before, 64,000 with change 1, and
68,000 with all; they were sampled differently, so they only show that both changes contribute.

The encoding is unchanged. The 1.9 B match b3f1d43, which landed in between and stores single salts at both ends of a
page: 256 x 16 B in a page of 2,250 events. An hourly pass has pages of about 17,000 events, so it would add 0.24 B (calculated).

No run meets the limit of 250 ms on the live p99, before or after; without the archive it was 145 ms. All nodes and the
archive share one disk here, which discards up to 2.4 GB at once when the hot files go. That is a suspicion, not a finding.

## What remains

zstd is now about half of the encoder's time: one decompression of the input, one compression and one decompression
for the check. The rest is flat. With the archive free, this scenario would be 1.86 times its old figure, so 1.8 needs a faster live path too.

- **Wrong guess:** that hashing dominated the check. With AVX-512 it was about 2% of the samples, less than the copies around it.
- **Not done: direct I/O for a directory.** Filling the page cache was 2.5% of the samples. It needs an uploader of our own
  in place of the library's, and gains nothing with a bucket.
- **Not done: uncompressed segments from a cold read.** Stored segments are sent to clients and written to bundles as they
  are, and count against the cache and a query's memory. A cold answer would be about twice as large as a hot one.
