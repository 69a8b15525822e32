# Expired windows were `recorder_loss`

**Found by.** A review of the consumers of a dropped extent, by a model

**Symptom.** Lost entries that returned and then expired were `recorder_loss` again, and `hold create` gave no warning. So
was every other expired window of a chain with any loss.

**Cause.** A finding is permanent, `recorder_loss` precedes `expired` among the causes of a hole, and a hole without a loaded
entry at its ends spans the whole chain.

**Fix.** The record attests `hole_causes`: ranges in which each lost entry is held again, or lies beyond a tombstone that
brackets the window. They apply only to a hole with expired entries in a chain without a fork, because a tombstone does not
show which branch returned. An earlier attempt, b6368331, removed the returned ranges from the defects. A verifier requires
every defect of the logged roster, so that made bundles inauthentic.

**Test.** `returned_object_that_expires_is_expired`, `loss_is_the_reason_of_its_own_window_and_not_of_expired_ones` and the
vector `attested-expiries`.
