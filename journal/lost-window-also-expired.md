# A lost window was also `expired`

**Found by.** `loss_is_the_reason_of_its_own_window_and_not_of_expired_ones`, which failed in 1 of 24 runs.

**Symptom.** After retention, a window of `recorder_loss` had the second reason `expired`.

**Cause.** Retention keeps the leaf after a loss. If that leaf ended before its boot's first anchor, the kept entry had no lower bound,
so the expired span after it reached back across the loss.

**Fix.** Retention also keeps the first anchor after a loss.

**Test.** `retention_keeps_the_first_anchor_after_a_loss`.
