# A scan kept the answer of an isolated node

**Found by** an independent test of the core, by a model.

**Symptom.** `cbb scan` wrote 0 of 50 rows, marked as incomplete, while `cbb search` with the same configuration counted 50.

**Cause.** The response lacked the header that makes a client ask another node.

**Fix.** It has that header if the node's registry is unconfirmed at the start, or a shard of the sites lacks its quorum.

**Cost.** While a shard has no quorum, a scan starts on two nodes, and one of them is cancelled.

**Test.** `scan_fails_over_from_an_isolated_node`.
