# A node without CPU for queries kept them

**Found by.** The runs at full size.

**Symptom.** The slowest exports took 5 s, against a median of 0.8 s. Their decoding took 2 to 5 s on a node that was short of cores.

**Cause.** Such a node halves and pauses its query threads. Its heartbeats use another pool, and went on, so the client never asked another node.

**Fix.** A node whose queries get far less CPU time than its peers' withholds each query's heartbeats once. See [the decision](../../decisions/one-slow-node.md#a-starved-node).

**Cost.** Such a query runs on two nodes, and has an audit entry on each. The node protocol changes.

**Tests.** `requests_do_not_wait_for_a_node_that_throttles_its_queries`, `export_is_repeated_only_if_another_node_is_faster`.
