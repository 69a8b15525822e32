# Verifying once or on every replica

## Problem

The coordinator decompresses a segment, recomputes its hashes and checks its seals. The other two
replicas could repeat that, or check only the CRC-32C values that the coordinator adds.

## Options

Commit `40633f3` adds `ingest.verify_on_every_replica`; a later commit removes it. One run each, on a
32-core virtual machine, without the final audit:

| | Once | On every replica |
|---|---|---|
| `peak.toml` at scale 0.1: events per core-second | 210,000 | 132,000 |
| The same: CPU seconds of the three nodes | 182 | 290 |
| `steady.toml`: server cores | 12.8 | 16.3 |

The steady pair is weak evidence: the host delayed the virtual machine, and both runs fell behind.

## Decision

Verify once. Repeating it costs about 60% more CPU, and protects only against a coordinator whose
processor or memory accepts an invalid segment, or changes one between its verification and its
checksum. All nodes run the same code, so it would catch no bug, and nodes are not assumed to lie.

Such a fault still gives no wrong answer, because queries and the archiver recompute the hashes of
what they read. It could lose that segment, since the robot discards it after the acknowledgement.
