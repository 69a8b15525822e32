# `last_poses` fell back to a replaced chain

**Found by.** An independent test of the fix for poses after a crash, by a model.

**Symptom.** After a crash or an overflow in a robot's new chain, answers had the last pose of its previous chain.

**Cause.** The loss removed only its own branch's poses.

**Fix.** Only a machine's newest pose can be listed.

**Test.** The finder's script, on real processes.
