# A reboot made earlier, covered time incomplete

Found by an independent test of the clients and connectors, by a model.

## How it showed

The bridge's host rebooted, with 17 s of downtime. The 30 s before the stop turned from covered into `overflow`.

## Cause

A loss from before the monotonic clock's start had the time 0. The evaluation then took the type's bound, up to four times the age.

## Fix

The time is signed, and that rule is gone. Nodes of b6ae856 read a negative time as no age, so the entry with the time 0
still precedes it.

## Cost

A robot of b6ae856 states no such age, so its loss reaches back only to the end of the previous run, as in that release.
Across a reboot, the bridge's age is only as right as its host's wall clock.

## Test

`states_the_age_of_a_loss_that_began_before_the_monotonic_clock`, `declared_loss_reaches_into_an_earlier_boot`, which had
expected the excess, and the vector `dating`.
