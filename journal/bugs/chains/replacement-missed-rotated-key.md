# A replacement missed a key that was rotated meanwhile

**Found by.** An independent test of the core, by a model.

**Symptom.** If the old robot rotated its key during `cbb robot enroll --replace`, its later uploads were saved as sealed,
without `after_revocation`.

**Cause.** The command listed the keys to revoke from the state that the handler had read.

**Fix.** The control command `ReplaceRobotKeys` revokes whichever keys the robot has when it commits. `RevokeRobotKey` without a
key would do that too, but would revoke the new key if the request were committed twice.

**Test.** `replacement_revokes_keys_that_are_rotated_meanwhile_and_can_be_repeated`.

**Cost.** One more control command.
