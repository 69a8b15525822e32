# A late event replaced a newer zone of the previous run

**Found by** an independent test of the clients and connectors, by a model.

**Symptom.** The robot was covered and `elsewhere` at its collision, and an older retained value was in force without a finding.

**Cause.** A boot forgot when the newest zone, pose and retained value were set, and took unknown for the time 0.

**Fix.** A late event that can precede the previous boot's end has an unknown order. A different zone leaves the robot without one,
and an overflow follows a pose or a retained value. That also happens if the event was in fact the newest. A second test showed that a restart
can take less than the 0.5 s from which an event is late, so the rule for zones applies at any age.

**Test.** `trusts_no_zone_pose_or_retained_value_that_is_older_than_the_previous_boot` and `keeps_no_zone_of_an_event_from_before_a_fast_restart`.
