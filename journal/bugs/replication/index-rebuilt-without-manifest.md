# A replica claimed ranges that its indexes lacked

**Found by** an independent test of the core, by a model.

**Symptom.** After transient read errors during a scrub and a restart, a node was healthy by every check. Queries through all nodes
lacked about 350 of 2,400 events, although two replicas had them, and nothing repaired it.

**Cause.** A rebuild replaced an index by one of the blocks that were readable then. If the node failed or crashed before it wrote the
manifest, the old ranges remained. Nothing compared the two, and the garbage collector could delete the unindexed blocks.

**Fix.** The start, the scrubs and the garbage collector use an index only if it has the length that the manifest records, and
otherwise rebuild it. A search checks each page's range against its parent. `cbb scrub`, and the background scrubber 5 s after a start,
compare the manifest's ranges with all indexes and drop those that are in none, so that peers refill them. That also repairs stores
of earlier releases in which the file is already gone.

**Cost.** A start opens every index, and then reads their pages once in the background. The format is unchanged.

**Tests.** `a_power_loss_while_an_index_is_rebuilt_during_read_errors_loses_nothing`,
`neither_a_scrub_nor_the_garbage_collector_trusts_an_index_that_the_manifest_does_not_describe`,
`ranges_that_no_index_has_are_dropped_after_a_start_and_by_a_scrub`.
