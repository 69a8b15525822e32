# A node with an old disk recorded in a superseded epoch

**Found by.** The design of [announced moves](../../decisions/announced-moves.md), by a model.

**Symptom.** A dead node was replaced by one that joined later. Another node then restarted from an older disk, and with
the returned one it acknowledged events that the current replicas' readers did not ask for.

**Cause.** Without a Raft majority, the node counted the members of its old control state, and concluded that nobody
else could have the shard.

**Fix.** The identity file, which is apart from the data directory, has the current members as seeds. A state that lacks
one of them is known to be outdated, and proves nothing. If the identity file is rolled back too, the two nodes see
exactly what they would in a cluster of three with one dead node. Refusing there, or never moving a shard to a node that
a dead replica has not heard of, would each break the promise that one faulty node is masked. That case stays open; its
events are kept and handed off.

**Cost.** None.

**Test.** `node_whose_old_disk_lacks_a_later_member_saves_nothing_in_the_old_epoch`.

With an archive, the [check for a rollback without a leader](rollback-without-a-leader.md) now stops the two nodes:
they are a majority of the voters that they know, and lack an archived state
(`node_with_an_old_disk_and_identity_saves_nothing_if_the_archive_is_ahead`). Without one, the argument above stands.

The [lineage check](../../decisions/lineage.md) later removed that refusal, because no acknowledgement waits for the archive. The test is now
`event_that_a_superseded_epoch_acknowledged_behind_the_archive_is_served`.
