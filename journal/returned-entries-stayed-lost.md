# Entries that returned and then expired were `recorder_loss`

**Found by** a review of the consumers of a dropped extent, by a model.

**Cause.** A finding is permanent, and `recorder_loss` precedes `expired` among the reasons of a hole. `hold create` therefore gave no warning.

**Fix.** A query removes the ranges that a replica holds, tombstones included, from such defects. A forked chain keeps them, because the
held entries can be of another branch.

**Test.** `returned_object_that_expires_is_no_recorder_loss`.
