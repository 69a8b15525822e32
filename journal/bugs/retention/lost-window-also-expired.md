# A lost window was also `expired`

**Found by.** `loss_is_the_reason_of_its_own_window_and_not_of_expired_ones`, which failed in 1 of 24 runs.

**Symptom.** After retention, a window of `recorder_loss` had the second reason `expired`.

**Cause.** Retention keeps the leaf after a loss. If that leaf ended before its boot's first anchor, the kept entry had no lower bound,
so the expired span after it reached back across the loss.

**Fix.** Retention also keeps the first anchor after a loss.

**Test.** `retention_keeps_the_first_anchor_after_a_loss`.

## After a wiped spool

The same happened to the `not_sealed` window before a new chain, once that chain had expired. Its first tombstone starts in boot 0, which has no anchor,
so nothing bounded the hole from below. Retention now keeps the headers of such a chain's first three entries and of its first anchor.

**Chains that 0.1.0 deleted.** A tombstone that starts in boot 0 lacks the clocks of the first boot's start, and we first took that for the end of the evidence.
It does keep the first anchor. If that is of boot 1, no event precedes the start of its monotonic clock, so a window before a reboot is only `not_sealed`.
Without a reboot, a chain that started offline before the window leaves the same tombstone, and the fault model says so. The test is `tombstone_of_0_1_0_does_not_expire_a_window_before_its_reboot`.

**Test.** `window_before_a_wiped_spool_does_not_expire_with_the_next_chain`, with and without a predecessor in `clock.toml`. It failed without the fix.
