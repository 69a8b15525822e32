# A copy of a destroyed block was not served

**Found by.** A review of the archive's losses, by a model

**Symptom.** If an object lost blocks and kept its root, its robot stayed `replicas_unavailable` after it had sent them
again. A copy that ended in an intact block was discarded as a duplicate.

**Cause.** Only a whole extent could be given up, and a duplicate was confirmed by the root alone.

**Fix.** A resent record is checked against the blocks that it overlaps. If one is beyond repair, the node writes the intact
blocks with a higher generation, reports the others as `recorder_loss`, and every replica drops the extent. The damaged
object stays, so a file that is copied back is served again. Substituting the copy on each read was rejected on paper: the
store would compare that copy with itself, and delete it as archived. The cost is one read of the archive for each resent
record that is archived. At first no extent of a forked chain was repaired; now each is that no other branch overlaps. The rest
is not: losses and copies are identified by sequences, so one branch's copy would count for the other, whose intact blocks would then be dropped.

**Test.** `copy_of_a_destroyed_block_is_served_with_any_boundaries`,
`copy_of_a_destroyed_block_is_served_if_the_fork_is_outside_its_extent`,
`returned_object_fills_the_rest_of_a_partly_resent_block` and
`known_issue_copy_of_a_destroyed_block_of_a_fork_is_not_served`.
