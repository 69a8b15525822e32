# Hashes and signatures in SIMD lanes

## Problem

Every event needs about eleven SHA-256 blocks: one for its salt, seven for its payload and three for
its header. Every live segment of about 15 events needs an Ed25519 check. One at a time, a payload
takes 358 ns and a signature 45 µs, which is 3 µs an event.

## Design

- **Payloads** have uneven lengths, so a counting sort by block count puts 16 similar ones in the
  AVX-512 lanes. When fewer than five lanes remain active, the rest run on the SHA extensions.
- **The SHA extensions** hash two messages at once, because one alone waits for each instruction's latency. [A later entry](backlog-path.md) does that for chains too.
- **Chains** are serial only in the last block of each entry. Different segments advance side by side.
- **Signatures** run eight at a time in AVX-512 IFMA lanes, each with a cached 4 KiB table of its key.
  There is no random linear combination, so a bad signature costs only its own second check.
  Without IFMA, `ed25519-zebra` combines 32 at a time.

The backend is chosen at run time. Tests compare each with `sha2` and `ed25519-zebra`.

## Measurements

`cargo run --release -p cbb-fleet-simulator --example verification -- SUBJECT` prints the median of 41 runs, in ns.
The first column is from an idle 32-core AMD EPYC virtual machine without AVX-512. The second is from
one with AVX-512 (family 26) that was shared and loaded, so its figures are upper bounds.

| Per item | Without AVX-512 | With |
|---|---|---|
| Payload (mean 403 B): `sha2`, one at a time | 358 | 377 |
| SHA extensions, two at a time | 222 | 369 (best 262) |
| AVX-512 alone | | 198 (best 132) |
| AVX-512, and the SHA extensions for the rest | | 172 (best 119) |
| Signature, of 6,000 keys: one at a time | 44,600 | 51,300 |
| Linear combination, 50 a batch | 25,300 | 22,400 |
| The same, one in 64 invalid | 48,300 | 46,700 |
| IFMA lanes, 50 a batch | | 5,000 |
| The same, one in 64 invalid | | 5,200 |
| A backlog event: headers and decompression | 392 | 433 |
| With hashes, checks and the stored record | 913 | 826 (best 665) |
| A live event likewise, 64 segments a batch, without its signature | 1,013 | 759 |

The signature lanes gain the most: 1.2 µs a live event, and bad seals cannot double the cost. Hash lanes
gain about 0.2 µs on each payload. Decompression is now as costly as all hashing. Batching eight backlog
segments for their chains' sake gained nothing measurable, so a node verifies them one at a time.
