# Signatures and AES-GCM on processors without AVX-512

## Problem

In a profile of `steady.toml` on a Zen 3, signatures took 2,160 of 10,250 ns an event, and AES-GCM took 540.
Both changes below apply only to processors without AVX-512. With it, the product runs the same code as before.

**Method.** The old and the new code alternated in one process, on a loaded AMD EPYC of family 26, which has AVX-512. The benchmark selected the
portable signature backend, and `OPENSSL_ia32cap` hid AVX-512 from aws-lc. Neither change was timed in a cluster or on a processor that lacks AVX-512.

## Signatures

`ed25519-zebra` decompressed each key in each combination of 32, and called `getrandom` for each signature. The new combination caches
32,768 decompressed keys, draws all weights at once, and has up to 512 signatures. Every rejection still comes from the single check.

| µs per signature, minimum and median of 41 | Before | After |
|---|---|---|
| 1 a batch | 52.1; 77.3 | 48.2; 69.6 |
| 32 a batch, distinct keys | 22.4; 35.4 | 17.4; 29.9 |
| 64 | 21.4; 24.2 | 17.4; 18.9 |
| 128 | 23.1; 28.7 | 15.9; 21.0 |
| 256 | 21.2; 22.7 | 13.8; 14.7 |
| 256 of one key, as in a bundle | 10.8; 11.7 | 9.0; 9.8 |
| 64, one invalid | 43.4; 64.5 | 40.9; 63.7 |
| 64, all invalid | 63.7; 88.5 | 72.2; 98.9 |

With one combination for a batch, one bad seal would cause a single check of the whole batch. So a failed combination is repeated in
groups of 16, with the points that are already decompressed. That makes a batch of only bad signatures 13% slower than before.

The first two measurements showed no gain at 64 a batch. That disappeared with higher trim and mmap thresholds for glibc's allocator, which the table uses.
The `cbb` binary has jemalloc.

## AES-GCM

aws-lc uses the VAES instructions only together with AVX-512. ring uses them with AVX2, and never uses AVX-512.

| ns per record, mean of sealing and opening, minimum of 101 | aws-lc | aws-lc without AVX-512 | ring |
|---|---|---|---|
| 60 B, an acknowledgement | 100 | 136 | 108 |
| 3,200 B, a live segment | 336 | 684 | 380 |
| 16 KiB, replication | 824 | 3,176 | 1,664 |

The first plan was to replace aws-lc by ring. That would have doubled the cost of replication's records on a processor with AVX-512.
So a connection uses ring only on x86-64 with VAES and without AVX-512, such as Zen 3. The handshake stays with aws-lc. The cost is a second
cryptographic library in the x86-64 binary. Remove ring when aws-lc has a VAES kernel for AVX2.

## On whole clusters

`cbb bench scenarios/steady.toml --scale 0.5 --set run.duration_s=10` and `cbb bench scenarios/peak.toml --scale 0.06`, built with `--profile fast`, in three alternating runs on 32 cores without AVX-512.
Each pair of columns is from one machine. 61ded675 precedes both changes. 81606bf8 has both, and the fewer calls of the stitcher, so their shares are not separated. Every audit was clean.

| | bad920cf | 61ded675 | bad920cf | 81606bf8 |
|---|---|---|---|---|
| Steady, thousand events per core-second | 95.3; 97.1; 99.0 | 93.7; 96.5; 99.0 | 99.9; 113.0; 109.4 | 84.0; 121.3; 123.8 |
| Peak, thousand events per core-second | 351; 343; 369 | 359; 412; 376 | 270; 427; 448 | 352; 414; 446 |
| Peak, live p99 in ms | 141; 414; 256 | 141; 365; 143 | 430; 180; 205 | 197; 418; 705 |
| Peak, investigation p99 in ms | 328; 252; 257 | 329; 242; 305 | 3,207; 214; 197 | 1,808; 369; 772 |

The steady median gains 11%. The first run of each commit on the second machine waited 30 to 42 s for the host's processors. The peak shows no gain, and no peak run of 81606bf8 met both latency limits.
Whether that is noise of the shared disk or a regression is not traced. On 61ded675, the robots of the steady load sent 0.3% more bytes than on bad920cf.
