# A schema that a crash replaced stays in force

**Found by.** An independent test of the fixes, by a model.

**Symptom.** `mcap-raw` attached the old schema to a later event, without a finding. `last_poses` had the pose from before the crash.

**Cause.** `list_unconfirmed_retained` skipped system types, and `list_last_poses` ignored lost events.

**Fix.** A schema from before a `cbb.recovery` is `retained_unconfirmed` until it is recorded again or confirmed. Exports still
attach it: dropping it would leave a socket client's messages undecodable. An overflow gives no such finding, since the robot
replaces a refused schema itself, so the recorder states the last recovery separately. `last_poses` omits a pose that an
overflow, a recovery or a hole follows; the recorder's search for those now starts at the last pose.

**Cost.** One more index search for each robot with a pose, which was not measured.

**Test.** `schema_from_before_a_crash_is_unconfirmed_until_it_is_stated_again` and `last_pose_outlasts_only_a_clean_restart`.
