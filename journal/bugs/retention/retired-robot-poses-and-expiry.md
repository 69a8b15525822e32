# A retired robot that still recorded lost its poses and its expiry

**Found by.** An independent test of leads from a review of the code, by a model.

**Symptom.** Its `last_poses` was empty. After retention it was neither listed nor named.

**Cause.** The lookup skipped poses for a robot out of service. Only loaded entries extend a service, and tombstones have
none.

**Fix.** Poses are searched as for any robot. If the window has a tombstone, the last entry of the chain, which retention
keeps, is read too.

**Test.** `retired_robot_has_its_last_pose_and_is_named_after_expiry`.
