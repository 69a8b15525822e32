# One slow node delayed a storm more than a dead one

**Found by.** An independent test of stragglers, with one of three nodes stopped for a part of each second.

**Symptom.** Robots uploaded to an idle node at 30 kB/s, or stayed with a slow coordinator while the other replicas were idle.

**Cause.** The pacer took the live node's late time answers for a queue on the robot's link. Backlog left its node only after an error or a timeout.

**Fix.** A late probe is repeated on the other live link, and the node that answers first gets the probes. A late node opens backlog connections to the other replicas, which take its segments.
[The decision](../../decisions/slow-nodes.md) has the numbers.

**Cost.** Up to two more time requests a second on a full link. Beside a late node, two more handshakes, and some segments that are sent twice.

**Test.** `late_time_answers_of_one_node_do_not_pace_backlog` and `other_replicas_take_the_backlog_of_a_node_that_saves_it_slowly`.
