# A tombstone outside the index lookup made a revoked robot's window `expired`

**Found by.** An earlier form of `held_window_of_a_revoked_robot_is_not_expired`, once under load

**Symptom.** Every event of a held window was there, but the reason changed from `not_sealed` to `expired`.

**Cause.** [The first fix](held-window-of-revoked-robot.md) attested `not_sealed` only if the blocks around the window had a
tombstone. A query also reads two earlier anchors and the entries that link them. A tombstone among only those became an `expired`
defect without that attestation. In the test, this depended on which brief runs of the agent had obtained an anchor.

**Fix.** The record has the attestation for every stream that is not sealed. It has no effect without an `expired` defect.
The cost is one element of `hole_causes` for each such chain.

**Test.** `expired_anchors_of_a_revoked_robot_do_not_expire_a_held_window`.
