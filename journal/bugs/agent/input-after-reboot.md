# The time from a reboot to the opening of an input was covered

**Found by.** Independent tests of recent fixes, by models.

**Symptom.** At first, each reboot of a robot with a relay made the whole time since its shutdown `overflow`. The fix for that
took every input for new after a reboot, so the messages until the relay's start were missing in a covered span.

**Cause.** The span of a loss started at the preceding entry, which was the shutdown. A robot could declare all of the downtime or none.

**Fix.** In both verifiers, a loss that starts before its run, at a positive monotonic time, reaches back only to that time, less
0.5 s. The agent declares each known input from the start of the new clock. That is the time 1 ms, because 0 stands for any
earlier time too. The entry also states how many boots have read that clock, and the loss
precedes no entry of an earlier one.

That count came from an independent test of this fix, by a model. Without it, an unanchored boot uncovered the end of the previous run. It
replaces a limit by the wall clock, for a directory that moves to a machine with a long uptime, which a resumed wall clock made too short.

Rejected: dating the boot entry at the clock's start. After such a move its interval would be false.

**Cost.** Each boot of a robot with a relay has one `overflow`, which clears the zone and ends the retained values from before
it, as a restart of the relay does. If that boot never gets an anchor, the span has all the downtime.

A boot in which the relay never opens its input has [its own rule](boot-without-relay.md).

**Test.** `names_missing_input_since_a_reboot_and_covers_the_downtime`, `declared_loss_leaves_the_earlier_downtime_covered`,
`declared_loss_reaches_no_further_than_its_boot_count`, and the vectors `dating` and `loss-since-reboot`. The first replaces a test whose simulated reboot kept the monotonic clock, so that it had no downtime.
