# `last_poses` fell back to a replaced chain

**Found by.** An independent test of the fix for poses after a crash, by a model.

**Symptom.** After a crash or an overflow in a robot's new chain, answers had the last pose of its previous chain.

**Cause.** The loss removed only its own branch's poses.

**Fix.** Only a machine's newest pose can be listed.

**Test.** `last_pose_of_an_earlier_chain_does_not_replace_a_lost_one`.
