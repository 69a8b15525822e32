# An event from before a reboot left its time covered

**Found by.** A model, while it fixed [the input after a reboot](input-after-reboot.md).

**Symptom.** An event whose `age_ms` exceeded the uptime declared a loss only from the monotonic time 0.

**Cause.** Its time saturated at 0 before the loss's age was derived from it.

**Fix.** The loss has the event's whole age, as [a reported one](loss-older-than-the-uptime.md) has.

**Test.** `states_the_age_of_a_loss_that_began_before_the_monotonic_clock`.
