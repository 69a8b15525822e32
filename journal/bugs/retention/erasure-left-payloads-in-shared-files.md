# An erasure left payloads in files that other records share

**Found by** independent tests on real processes.

**Symptom.** `cbb erase` exited 0 while the payloads were in an object that the halves of a split shard shared, or in a replica's data file.

**Cause.** One half copies its extents only once the other has replaced some, and both ran at the same time. A replica frees only whole blocks, and its block
could have later records than the primary had archived. The final check read only the archive's copy of each record.

**Fix.** All nodes first end their hot blocks. The primary then archives all hot records of the erased chains, and the rewrite runs twice if any shard has split.
The check also reads the hot blocks.

**Cost.** One more step on all nodes, or two after a split.

**Test.** `removes_the_payloads_from_an_object_that_the_halves_of_a_split_shard_share` and `removes_the_payloads_from_a_hot_block_that_the_archive_covers_in_part`.
