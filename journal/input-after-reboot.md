# The time from a reboot to the opening of an input was covered

**Found by.** Independent tests of recent fixes, by models.

**Symptom.** At first, each reboot of a robot with a relay made the whole time since its shutdown `overflow`. The fix for that
took every input for new after a reboot, so the messages until the relay's start were missing in a covered span.

**Cause.** The span of a loss started at the preceding entry, which was the shutdown. A robot could declare all of the downtime or none.

**Fix.** In both verifiers, a loss that starts before its run, at a positive monotonic time, reaches back only to that time, less
0.5 s. The agent declares each known input from the start of the new clock. That is the time 1 ms, because 0 stands for any
earlier time too. A directory can also move to a machine with a long uptime, so the loss is no older than `inputs.json` by the wall
clock, unless that clock is behind the file.

Rejected: dating the boot entry at the clock's start. After such a move its interval would be false.

**Cost.** Each boot of a robot with a relay has one `overflow`, which clears the zone and ends the retained values from before
it, as a restart of the relay does. If that boot never gets an anchor, the span has all the downtime, and as much of the previous
run as the agent took to start. A boot in which the relay never opens its input is covered, like any time after `close_input`.

**Test.** `names_missing_input_since_a_reboot_and_covers_the_downtime`, `declared_loss_leaves_the_earlier_downtime_covered` and the
vector `dating`. The first replaces a test whose simulated reboot kept the monotonic clock, so that it had no downtime.
