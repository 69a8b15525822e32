# A growing queue in front of a node caused no hedge

**Found by.** A benchmark of a storm with one node behind a capped link (K120). It was a regression of release 0.4.1.

**Symptom.** The live p99 was 344 to 786 ms, although two replicas were healthy.

**Cause.** Backlog no longer yields to a queue that only one node has. The hedge delay follows the primary's latency, so it grew with that queue, and the node's robots stayed.

**Fix.** When a small segment is 100 ms and two round trips late, the robot sends a time request on both live links, at most once a second. It changes to the standby if the primary's answer
needs 75 ms more than twice the standby's. A fixed limit on the hedge delay was rejected on paper, because every robot would send each segment twice when all nodes are slow.

**Cost.** Up to two time requests a second for each robot whose answers are late.

**Measured.** One run each, with 45 robots that return with 13.5 million events, on a machine with a load average of 130. With the cap, the live p99 fell from 909 to 471 ms, and the storm took 13.5 s before and 16.2 s after.
Without it, the p99 was 492 and 467 ms, and a third of that backlog took 6.2 and 8.5 s. The load makes the durations unreliable.

**Test.** `leaves_a_node_behind_a_slowly_growing_queue`, and `stays_with_its_node_when_all_replicas_are_behind_growing_queues` as its control.
