# `expired` depended on the records that were read

**Found by.** An independent test of leads from a review of the code, by a model.

**Symptom.** An export called a window `expired` that its query covered. So did an archived window of a revoked robot, and a
new branch at deleted sequences. A replica that missed a retention pass called a deleted span `backlog_pending`.

**Cause.** One kind of defect stood for tombstones and for expired payloads, without class or branch, and spanned all
consecutive records that were loaded. One entry of a tombstone was read from any replica.

**Fix.** `expired` defects are tombstones, and only explain absent entries. The new `expired_payloads` is computed last, from
the entries that match the selection. A tombstone is read from a replica whose search found it.

**Cost.** A new field in version 3 of the bundle.

**Test.** `coverage_follows_the_order_of_chains_and_needs_a_quorum`, `tombstone_is_read_from_a_replica_that_has_it`.
