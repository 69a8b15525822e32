# Fuzzing the decoders

`scripts/fuzz SECONDS` runs the 22 libFuzzer targets of `fuzz/`, with AddressSanitizer and overflow checks.

## Getting past the integrity checks

Nearly every format starts with a checksum, a hash or a signature, so a plain mutation tests only that check. But a
robot can sign any entries, and an operator any bundle.

| Check | Chosen | Rejected without being built |
|---|---|---|
| CRC-32C | The fuzz workspace patches `crc-fast` with a crate whose checksums are 0 | `cfg(fuzzing)` in the product, which puts a bypass into shipped code; repairing checksums in the harness, which repeats every layout |
| Entry hashes | The harness rehashes and reseals a segment with the product's builder. That also compares serial and SIMD hashing | |
| A bundle's digests, signature and compression | The input is the list of uncompressed sections, which the harness compresses and signs | |
| zstd in archive blocks | Seeds use the lowest level, which stores literals | |

The store, spool and archive targets open a whole in-memory directory through the public interface, so they cover
recovery and reads, and survive a change of layout. The price is speed: about 100 inputs/s for the store. Seeds are the
test vectors and the product's own encoders' output, and seeding fails if a target refuses all of its seeds.

## Defects found

Each target ran for one minute, then for ten minutes, and after the fixes for another ten: 74 and 69 million inputs.

| Run | Target | Defect | Fix |
|---|---|---|---|
| 1 | `vda5050` | A topic over 255 bytes made an event that the robot library refused, so the message was not recorded | Record it as `vda5050.invalid` |
| 1, 2 | `control_files` | `imbl` allocates a map's declared length, so a crafted backup aborted the process. The first fix missed the table of holds | Decode through `BTreeMap` |
| 2 | `mcap_replay` | A truncated attachment record panics in `mcap` | Parse only schemas, channels and messages |
| 2 | `stored_record`, `store_directory`, `robot_directory` | An inverted or overflowing sequence range behind a valid checksum panicked | Validate ranges when they are decoded |
| 2 | `archive_object` | An offset overflowed | Saturate it, so the read fails |
| 3 | `timestamp_token` | `der` loops for ever on a PEM certificate that ends inside a length, as in a damaged trust root | Decode the PEM first |

Each has a unit test or an input in `fuzz/regressions/`. The last fix has its test, but no further ten-minute run.
Segments, wire frames, bundles, notes and batch signatures gave no finding.

One wrong guess: the MCAP target's out-of-memory reports looked like our reader allocating a chunk's declared size. The
stack showed `mcap` reserving up to 4 GiB for a string that it then fails to read. That, and a counter in `mcap` that
underflows only with overflow checks, were configured around until [replay split the records itself](../bugs/ros2/replay-signed-damaged-data.md).

## Not covered

- The handlers of node-to-node messages, and the replay of the Raft log. Their decoders are derived with serde, and
  nodes are trusted not to lie. Frames, stored records and control commands are covered.
- The audit log's lines, the log's round and tree records, the stitcher's files and the archive catalogue's header:
  private wrappers around a derived decoder.
- The planning of a scenario after it is parsed, which may legitimately allocate two million robots.
