# One stale replica called a robot covered

**Found by.** An independent test of leads from a review of the code, by a model.

**Symptom.** A query said `overflow`. Later the stale third node, alone, said `covered` for the same window.

**Cause.** A missing quorum only explained holes and tails. A later entry can declare a loss for any earlier span.

**Fix.** Without a quorum the whole window is `replicas_unavailable`. Both verifiers withdraw such coverage from earlier
bundles.

**Cost.** With two replicas down no robot of the shard is covered; its events are still listed.

**Test.** `coverage_follows_the_order_of_chains_and_needs_a_quorum`, and the vector `chain-coverage`.
