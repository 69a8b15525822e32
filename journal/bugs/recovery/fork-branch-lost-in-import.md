# Retention destroyed a fork's branch after a disk replacement

**Found by** independent tests of the operator's tools and of request histories, by a model.

**Symptom.** After retention had rewritten a forked chain, a node with a new disk listed only one branch, and its next pass deleted the
other's only copy. A scrub could import extents of deleted objects, after which no query of the shard worked.

**Cause.** Three steps each trusted the one before. The import took an extent that it could not read as agreeing, so two branches got
one number. The pass kept one record per sequence number. The collector deleted whatever an entry declared as replaced.

**Fix.**
- The import skips extents that are replaced and deleted. If a stream is forked or a hash is unreadable, `cold/assignment.rs` assigns
  all of its extents again; without evidence, an extent gets a branch of its own.
- The first import after the upgrade and every scrub do that for all streams, which corrects the indexes of earlier releases.
- A pass omits a record only if another has its last hash, and fails unless its output has the same hash-linked runs as its input.
- An object that the index still uses is never deleted.

**Cost.** Each node reads the whole catalogue once after the upgrade, and is `recovering` until then. An import for a forked stream
lists all of its extents. Objects that an earlier release has deleted stay lost.

**Test.** `every_branch_survives_retention_on_a_node_with_a_new_disk`.
