# A boot in which a relay never started was covered

**Found by.** An independent test of recent fixes, by a model.

**Symptom.** The ROS 2 node failed to start after a reboot. Every window of that boot was covered, without its messages.

**Cause.** Only opening an input again declared its downtime. The agent sees the same when a relay was removed on purpose, and took that for granted.

**Fix.** `inputs.json` names the relays that were running when the agent ended, or were closed in the 2 minutes before. After a reboot, each counts as a broken input from
the agent's start, until it opens any of its inputs, so a changed list of topics costs nothing. As for any broken input, a restart of the agent ends that.

Rejected on paper: expecting every known input, which would leave a robot incomplete for good after one use of a relay; forgetting a relay after one boot, although one that is
misconfigured fails in each; and declaring the loss from the clock's start, which would uncover the downtime when a spool is uploaded from another machine.

**Cost.** A relay that is removed or renamed together with a reboot leaves the robot incomplete until the agent is restarted. The agent logs that. Until a relay has started,
each entry follows an overflow entry. That span was declared before too, but only afterwards.

**A regression.** An independent test of this fix, by a model, restarted a relay without its first input shortly before a reboot. The old and the new connection counted as two relays, so
the robot was incomplete in every later boot. Connections that have shared an input in a run of the agent are now one relay.

**What remains.** So of two relays that share an input, one can be missing unnoticed: `known_issue_missing_relay_that_shares_an_input_is_incomplete` is expected to fail. Rejected on paper: letting only an unshared input
identify a relay. A relay that is replaced while it still runs looks like two, so a healthy robot would again stay incomplete.

The time from the operating system's start to the agent's, and the time after a restart of the agent, are declared only if the relay starts in that boot.

**Test.** `boot_in_which_a_relay_never_starts_is_incomplete`, `boot_is_covered_once_each_relay_has_opened_any_of_its_inputs`,
`relay_that_restarts_with_fewer_inputs_is_expected_once_after_a_reboot` and
`expects_no_relay_that_was_closed_long_before_a_reboot`.
