# An import omitted archived records that the replicas did not find

**Found by** the recovery simulation.

**Symptom.** After a rollback past an enrolment, each import omitted the archived entries of that robot, and the cluster did not serve
them.

**Cause.** The catalogue knows records by their robot's id and shard, and the importing command could not read the shared archive. In
the failing run both histories had split a shard, so the robot probably got another id or shard; that was not traced further.

**Fix.** The command reads such records through a node, by the index of the disk, and saves them like any other. If no quorum has
answered the comparison, it waits, since it would otherwise copy a whole history.

**Cost.** Those records are archived a second time. Retention does not reach the first objects if they are under an id that is not the
robot's.

**Test.** `import_copies_the_archived_records_that_the_replicas_do_not_find`, which removes the catalogue entries.
