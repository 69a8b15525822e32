# Two removed nodes acknowledged events

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** Two replicas of a shard were paused, declared lost and removed. When they ran again, robots that had been off meanwhile
uploaded to them, and the cluster never had the acknowledged events.

**Cause.** Members closed a removed node's connections without a reason, so its control state stayed as it was. The two saw a network
partition, in which they must record.

**Fix.** A member answers a removed node's key with a notice, on the connection that the removed node has authenticated. A node without a
leader also reads the archived control state. After either, it stores no write and closes robots' connections, so robots ask other nodes.
A node that was drained first still redirects robots; an independent test by a model showed that the first version had ended that.

**What cannot be fixed.** Two removed nodes that reach neither a member nor the archive have the inputs of a cut-off warehouse.

**Cost.** A node without a leader lists the archived states every 10 s.

**Test.** `removed_nodes_that_reach_a_member_acknowledge_nothing`, `removed_nodes_that_reach_only_the_archive_acknowledge_nothing`, and
`known_issue_removed_nodes_that_are_cut_off_acknowledge_events`.

Such events are no longer lost: the nodes [hand them off](../../decisions/import.md).
