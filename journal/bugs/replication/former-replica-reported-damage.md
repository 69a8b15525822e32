# A former replica reported false archive damage

**Found by** an independent test of the core, by a model.

**Symptom.** A node was down until its shard had moved, and retention rewrote an object. At its restart it raised a permanent
`storage_damage` finding: "the object is missing; the repair failed".

**Cause.** Before it reports a missing object, a node imports the catalogue to see whether retention has replaced it. But it imports
only the catalogues of its own shards, and it still indexes the others until their hand-off.

**Fix.** Such a read fails as unavailable, without a report or a repair. The shard's replicas judge the object.

**Cost.** None.

**Test.** `former_replica_reports_no_damage_for_an_object_that_retention_has_replaced`.
