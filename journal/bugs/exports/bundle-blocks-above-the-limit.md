# Large exports were "NOT authentic"

Found by two independent tests, by models. 300 MB of cited payloads, or of log proofs, exported with status 0 and failed
in both verifiers.

## Cause

Readers decompress at most 256 MiB in one block. The writer had no limit.

## Fix

A longer block is stored without compression. That one rule covers excerpts, proofs, the registry and rosters, and a
small file still cannot make a reader allocate more. Splitting would have needed a rule for each of the four.

## Cost

Such a bundle is larger. Earlier verifiers reject it, as they did before.

## Test

`reads_every_block_that_it_writes_and_decompresses_none_above_the_limit`, and `verifier/tests/test_blocks.py`.
