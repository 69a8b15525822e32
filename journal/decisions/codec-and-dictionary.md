# Codec, dictionaries and transposition

Storage is the largest cost, so the question was whether anything beats plain zstd level 3 clearly on real robot data,
and at what CPU. `cargo run --release -p cbb-fleet-simulator --example cold_codec -- [FILE.mcap]` prints these figures. Sizes are
exact. The times were taken in the development profile (zstd optimized, our code at level 1) on a shared, loaded machine,
so only their order means anything. Husky is a ground robot's odometry, IMU and GPS; Laser is laser scans.

## Dictionaries: rejected

Payloads alone, zstd level 3, with a 32 KiB dictionary trained on the first fifth. B and ns per event:

| | Reference, 399 B | Husky, 400 B | Laser, 2,105 B |
|---|---|---|---|
| 64 KiB blocks (the baseline) | 140.5; 1,285 | 70.2; 990 | 390.7; 5,382 |
| With a dictionary | 142.9; 2,720 | 69.7; 1,899 | 366.5; 9,151 |
| 512 KiB blocks | 144.1; 1,730 | 69.1; 1,023 | 341.0; 5,418 |
| With a dictionary | 144.4; 2,486 | 69.1; 1,668 | 337.9; 7,206 |

A 512 KiB block is its own dictionary: training gains at most 1%, and would add an object that must outlive every block.
Small live segments are where one could help, but there every robot, node and offline verifier would need it, for
bytes that stay two hours.

## A dictionary for live segments

Payloads of 6 KB, as in a live segment, with `zstd -b --fast=1` 1.5.4 and a 32 KiB dictionary trained on the first fifth of the recording. B and ns of decompression
per event, the median of three alternating runs on a loaded machine:

| | Husky | Laser |
|---|---|---|
| Without a dictionary | 83.8; 287 | 528; 1,670 |
| With one | 75.0; 237 | 443; 2,390 |

It saves 11 and 16% of the payload bytes on the radio and on the hot disks. It saves 50 of about 9,000 ns of CPU on one recording, and costs 700 on the other.
Bundles would have to carry it, and it holds fragments of payloads that retention and erasure could not delete. It was not built.

## Transposition: kept

Whole extents, with headers, one seal per 100 ms and index pages, before token digests added 4 B (d7d570a):

| | Reference | Husky | Laser |
|---|---|---|---|
| Target: the baseline + 32 B | 172.5 | 102.2 | 422.7 |
| Hot records | 217.6 | 245.1 | 1,089.7 |
| Cold, sorted by type only | 157.6; 3,650 | 90.3; 3,490 | 417.2; 22,400 |
| **Cold, transposed, level 3, 512 KiB** | **157.6; 4,467** | **75.4; 6,180** | **417.2; 23,481** |
| Level 1 | 153.3; 3,245 | 76.0; 3,804 | 469.9; 20,264 |
| Level 6 | 149.5; 6,680 | 74.9; 6,489 | 395.9; 35,460 |
| Level 12 | 146.6; 13,038 | 74.8; 12,920 | 392.9; 58,817 |
| 128 KiB blocks | 156.7; 3,924 | 80.7; 5,437 | 457.5; 26,132 |
| 2 MiB blocks | 157.6; 5,383 | 73.7; 5,310 | 393.8; 22,557 |

Payloads of one type and length are stored column by column, with or without differences, if an 8 KiB sample then
compresses better. On Husky that saves 14.9 B, which is 21% of the baseline's payload bytes. On Laser and the reference mix
the sample declines it, so nothing is lost. Laser's gain over the baseline, 13%, comes from the larger block alone.
The first version transposed only a type's most common length; a test with two lengths showed that it missed half of the gain.

## Wrong guesses

- A higher level is not always smaller. Level 1 beats level 3 on the reference mix, and a larger block is worse there.
  Probably its random digits give short matches that cost more than literals. Tuning on it would have chosen level 1 and
  cost Laser 13%, so the default follows the real data. `compression_level = 6` saves 5% for half as much CPU again.
- 2 MiB blocks save up to 6%, but one spans 35 s of a robot, and a cold read decodes whole blocks. Not taken.
- Laser's problem is not the codec. Each scan has a seal of its own, so 64 of its 76 B of overhead are a signature.

## The robot's encoder

Decompression was the largest single cost of ingest, and only the robot's settings decide it. We tried 64 combinations of
strategy, minimum match length and literal coding, then window sizes and search depths. Cells give the payload's bytes
and its decompression time in ns per event, the minimum of 15 interleaved runs on a shared, loaded machine.
`cargo run --release -p cbb-fleet-simulator --example verification -- codecs [FILE.mcap]` repeats the main rows.

| 256 KiB of backlog | Reference | Husky | Laser | Compression of the reference |
|---|---|---|---|---|
| Level 1 (before: large segments, simulated backlog, bundles) | 137; 370 | 69; 188 | 369; 1,895 | 1.3 µs |
| Level 3 (before: rebatching) | 141; 294 | 69; 206 | 328; 2,235 | 2.3 µs |
| **Level -1, raw literals (`Fast`)** | 138; 292 | 71; 123 | 391; 1,671 | 1.1 µs |
| Level 1, raw, matches of 7 or more | 141; 234 | 71; 112 | 441; 1,331 | 1.1 µs |
| Level 3, raw, matches of 6 or more | 143; 253 | 71; 128 | 375; 1,499 | 1.9 µs |
| `lazy2`, Huffman | 132; 309 | 68; 195 | 321; 1,873 | 9.8 µs |
| `lazy2`, raw | 133; 251 | 69; 134 | 327; 1,633 | 9.8 µs |
| **`lazy2`, raw, matches of 6 or more (`Thorough`)** | 134; 249 | 70; 117 | 348; 1,372 | 9.5 µs |
| `btopt`, raw, matches of 6 or more | 134; 246 | 70; 157 | 333; 1,700 | 60 µs |

| 6 KB of live events | Reference | Husky | Laser | Compression of the reference |
|---|---|---|---|---|
| **Level -1, raw literals (`Fast`, as before)** | 168; 368 | 84; 157 | 551; 1,600 | 1.0 µs |
| Level 1, Huffman | 164; 567 | 84; 157 | 520; 2,699 | 1.4 µs |
| `lazy2`, raw, matches of 6 or more | 167; 337 | 83; 99 | 553; 1,130 | 3.8 µs |
| `btopt`, Huffman | 159; 523 | 81; 155 | 503; 2,956 | 23 µs |

Backlog now uses `Thorough`: 15% to 43% less decompression than level 3, for 0.14% of a robot's core while it is offline.
It costs Laser 6% more bytes, and saves the reference 5%. A minimum match of 7 looks best on the reference mix, and costs Laser 20%.
Windows below 128 KiB were both larger and slower.

The wrong guess was that live segments compress badly because of their settings. No setting gains more than 5% on the
reference, and that one decompresses 40% slower. Of the 50 B by which a live event exceeds backlog, 30 are the first
occurrence of each repeated text in its segment, and the rest are the seal, the envelope and uncompressed headers. Only a
dictionary or a longer seal interval removes them. `lazy2` would save a node 30 to 60 of about 8,000 ns per live event, for four times
the compression time of a robot that is driving, so live segments stay as they were.
