# A drain ended without an answer of its node

**Found by** a test on real processes that paused a node during its drain.

**Symptom.** A node counted as drained, and could be removed, before it had handed over its data.

**Cause.** A node that did not report its health within 2 s counted as having nothing left. A node whose control state lagged still took the moved shards for its own, and reported no foreign data.

**Fix.** The drain waits for that report, and the removal does unless the node is down. The request for that report lists the shards that the node still has, which a lagging node uses.

**Cost.** The drain of a dead node never ends; that node must be declared lost. The removal of a node that has just stopped waits until the node is marked down.

**Test.** `drain_does_not_end_while_its_node_does_not_answer`. The lagging node has no test.
