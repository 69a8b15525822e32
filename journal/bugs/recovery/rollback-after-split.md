# A rollback after a split called archived events destroyed

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** The robots that a split had moved since the disks' snapshot were `recorder_loss`, in answers and in permanent findings,
although the archive had all their events.

**Cause.** A node read the catalogues of shards that its control state lacks only after a restore.

**Fix.** It also reads them while it is rolled back, and from its start until it has excluded a rollback.

That exposed a second mistake, found by reading. A new store without shards listed the objects of such a shard but read no catalogue,
and reported that their entries were lost. The check now reads those catalogues.

**Cost.** Two more listings for each import in that time.

**Test.** `rolled_back_cluster_serves_the_archived_events_of_a_later_shard` and
`node_without_shards_reports_no_damage_for_the_objects_of_a_forgotten_shard`.
