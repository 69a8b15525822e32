# An answer lacked an event just after a lost node's return

**Found by.** `known_issue_node_that_was_declared_lost_returns_no_witness_times`, in one run of continuous integration.

**Symptom.** A confirmed answer selected the recovered robot and called it `not_sealed`. It neither listed its event nor said `replicas_unavailable`.

**Cause.** The returning node registered robots whose data only it held, and two other replicas formed an up-to-date quorum without it.
A shard of the backup was recovered already. A new shard could be recovered while the node was still declared lost, and so excused.

**Fix.** The node waits until the leader has reactivated it. With its robots it commits a previous replica set that names it three times,
so reads need it until two replicas have copied from it. Such a set is never fenced and makes nothing `saved`, so recording does not depend on the node.

Two designs were rejected on paper. Voiding each recovery that had excused the node would affect every return of a lost node, and misses a
shard that has moved since. Sending the records before the registration races with moves of the shard.

**Cost.** During the copy, the shard's other robots are `replicas_unavailable` too unless the node is up to date. If it dies meanwhile, that
lasts until it returns or is declared lost again.

**Left as it is.** The records of a robot that was [enrolled again](enrolment-after-declared-loss.md) move to its new id only after the merge.

**Test.** `robot_that_returns_to_a_shard_of_the_backup_is_unavailable_until_its_node_is_read` forces the order.
`robot_that_returns_to_a_new_shard_is_unavailable_until_its_node_is_read` does not force the race with the reactivation, and passed without the fix.
`known_issue_answer_lacks_the_events_of_a_robot_that_was_enrolled_again_until_they_move` delays the move with full disks, and is expected to fail.

The [import by chain](../../decisions/import.md) has since replaced this fix and these tests.
