# A copy of a destroyed block was not served

**Found by.** A review of the archive's losses, by a model

**Symptom.** If an object lost blocks and kept its root, its robot stayed `replicas_unavailable` after it had sent them
again. A copy that ended in an intact block was discarded as a duplicate.

**Cause.** Only a whole extent could be given up, and a duplicate was confirmed by the root alone.

**Fix.** A resent record is checked against the blocks that it overlaps. If one is beyond repair, the node writes the intact
blocks with a higher generation, reports the others as `recorder_loss`, and every replica drops the extent. The damaged
object stays, so a file that is copied back is served again. Substituting the copy on each read was rejected on paper: the
store would compare that copy with itself, and delete it as archived. The cost is one read of the archive for each resent
record that is archived.

**Forks.** At first an extent that overlapped another branch was left as it was: a higher generation at the same sequences counted as the copy of its intact
blocks, so one branch's copy would have dropped the other's. Now the two extents are compared by hash at their last common entry. In a forked chain, the blocks are written
unless that proves a copy. The extent is dropped unless that disproves one, because a copy that retention has deleted has no hashes, and its original must not
return. A resent duplicate is also checked against its own branch after the drop, since the other one keeps those sequences archived.

**Test.** `copy_of_a_destroyed_block_is_served_with_any_boundaries`,
`copy_of_a_destroyed_block_is_served_if_the_fork_is_outside_its_extent`,
`returned_object_fills_the_rest_of_a_partly_resent_block`, `copy_of_a_destroyed_block_of_a_fork_is_served` and
`copy_of_one_branch_replaces_no_intact_block_of_another`.
