# Replay signed damaged messages, or skipped some, and exited 0

**Found by.** An independent test of the connectors, by a model. Fuzzing found the 4 GiB reservation.

**Symptom.** A flipped opcode or a zeroed sector dropped a chunk, or signed a message that never existed. A flipped bit
under a zstd or LZ4 checksum was signed. An attachment over 256 MiB made a valid file invalid, and a damaged string length
reserved 4 GiB.

**Cause.** The streaming reader of the `mcap` crate accepts any sequence of opcodes, stops before the checksum of a
compressed frame, and loads every record. Nothing compared the statistics. A checksum at the end of a file was checked
after its messages had been signed.

**Fix.** `records.rs` splits the file itself, by the rules of the MCAP specification, and each file is read twice. The
first pass finds how many leading messages are beyond doubt, and the second signs only those:

| Damage | Signed |
|---|---|
| The file is truncated | Every whole message |
| A record is invalid | Those before it, without the preceding record unless that has a checksum: its length may be the damage |
| A checksum or a count of the whole file is wrong | Those of the leading chunks that have a valid CRC |

Signing nothing of a damaged file was rejected: the recording of a crash usually is truncated.

**Cost.** A file is read twice, and a pipe is first copied to a temporary file. Bytes after the footer are now damage.
`signs_nothing_of_a_corrupt_chunk_and_names_the_span` expected the two messages of an unchunked file with a wrong
CRC; it now expects none, and its check of the span moved to the last test below.

**Tests.** `replay/reader/tests.rs` flips every bit of six recordings and cuts two at every length.
`names_the_span_of_a_file_that_has_fewer_messages_than_its_statistics`.
