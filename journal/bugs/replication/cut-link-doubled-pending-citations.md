# A cut link doubled the pending citations of the status

**Found by** an independent test on real processes, by a model.

**Symptom.** While the link between a shard's first two replicas was cut, `cbb status` counted 40 pending citations in place of 20.

**Cause.** Each end of the link takes itself for the primary and queues the shard's citations, and the status added the nodes' counts.

**Fix.** Each node reports its counts by shard, and the status takes the highest count of each shard.

**Cost.** The status message between nodes has a further field. The metric `cbb_pending_citations` is still that of one node.

**Test.** `status_counts_a_pending_citation_once_while_its_shard_has_two_primaries`.
