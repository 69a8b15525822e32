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
- **Not done: uncompressed segments from a cold read.** Stored segments are sent to clients and written to bundles as they
  are, and count against the cache and a query's memory. A cold answer would be about twice as large as a hot one.

## Second round: packed fields and direct I/O

At 2689e8a the archive stored 165.6 B per event, against 163.7 for release 0.1.0. Of 157.3 B in a sample's extents, the payloads had 137,
the headers 10.3, the layout 2.3, the signatures 3.4, and the digests and the index 4.7.

1. **Range-coded fields** (8f9856b). Headers and layout are varints of very different distributions, which one Huffman table
   mixes. Each field now has an adaptive model, and `hlc`, cited sequences, bounds and the width of an estimate are predicted.
   They take 8.6 B in place of 12.6, and the scenario stores 161.0 B. Packing and unpacking are 13% of the encoder's samples, or about 5% of
   all. That is about 0.4 cores for today's fleet, and the 2.8% of the bytes are worth 47.
2. **Direct I/O for a directory** (9c64bae). The kernel's clearing of fresh pages on the runtime's threads was 6.7% of all samples, and
   no longer appears. The read-back now also reads the disk, and not the cache. It changes nothing for a bucket.
3. **Hashes after concealing** (4cb2fbf). A record whose seeds were replaced by salts was hashed before that change and never after it.
   The same work now checks the result. It is no faster.

The first two cancel. Three nodes and the simulator on one 8-core machine, `--scale 0.25`, 30 s, alternating, every audit clean;
0.1.0 is a release build, and the others are `fast` builds, which are about 10% slower:

| | 0.1.0 | 2689e8a | bda5bf5, with 1 and 2 |
|---|---|---|---|
| Events per core-second | 92,000; 94,400; 82,100 | 106,400; 103,400; 88,200 | 106,000; 90,200; 96,600 |
| Live p99 in ms | 141; 145; 164 | 152; 152; 201 | 154; 188; 156 |
| Stored bytes per event | 163.8 | 165.6 | 161.0 |

The machine drifted by more than that difference. Run at the same time at `--scale 0.1`, 0.1.0 gave 77,100, 75,900 and 76,300, and
b6fb390 gave 85,100, 87,700 and 87,900: 1.10 to 1.16 times.

**1.8 times was not reached, and the archive alone cannot reach it.** Recording is about half of the samples. zstd is half of the encoder's:
the input's decompression, the compression, and the check's decompression. If the archive did nothing else, the ratio would be about 1.6 (calculated).

| Tried or weighed | Result |
|---|---|
| Other settings of zstd's fast strategy: 16 of minimum match and table size | At most 0.6 B on the reference mix. Those that are faster cost laser scans 7% to 22% |
| Lower bits through the range coder, and a model updated by comparisons | 155 ns to encode six integers, and 184 to decode them. With a bit stream and a table of targets: 71 to 109, and 154 to 167 |
| One zstd frame for each field | Not built: about 30 B of frame and table for each of 25 fields, in a block of 870 entries |
| Elias gamma codes without a model | Not built: half of the gain (calculated) |
| A larger sample for the log's records | Not needed: on generated trees the present sample already chooses level 3, which takes 89 B per leaf in place of 103 |

By the monthly total a higher `compression_level` is right: level 6 saved 3.8 B over level 1 for 3.4 µs
([codec](codec-and-dictionary.md)), which is 40 cores' worth of bytes for 3 cores. The default was left, because it would halve the rate of a pass, which has little margin on three nodes.

## Cold reads afterwards

With 30 ms per read of the archive:

| Measure | Result |
|---|---|
| `scripts/benchmark-cold-queries`, 1,000 robots and 45 s, b6fb390, one run | 0.50 s for a bundle of 40 robots, 0.70 s for a zone's, 0.23 s for a search |
| `long_history` over 397 days, development profile, three runs | 0.13 s to find and read a window, 0.32 s for a rare type |

Neither has 13 months of the transparency log. Its search takes up to 36 steps of up to three reads, so a bundle can still exceed 2 s (calculated).
