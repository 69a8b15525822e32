# A held window of a revoked robot was `expired`

**Found by.** An independent test of the operator's tools, by a model

**Symptom.** Every event was there, but the reason changed from `not_sealed`, and `hold create` warned.

**Cause.** An `expired` defect has no class, so the tombstones of the revoked key explained the open end of the trunk.

**Fix.** The record attests `not_sealed` for the sequences after the last sealed entry. What has expired of other classes has
[its own spans](expiry-outside-the-trunk.md).

**Test.** `held_window_of_a_revoked_robot_is_not_expired`.
