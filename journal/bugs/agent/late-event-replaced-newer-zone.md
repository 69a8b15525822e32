# A late event replaced a newer zone

Found by an independent test of the robot's libraries, by a model.

## How it showed

During a restart of the agent, one client named aisle-2 and another named dock-7 a second later. Whichever was delivered
last stayed in force, so a later collision was `elsewhere` for dock-7.

## Cause

The writer applied zones, poses and retained values in the order of arrival.

## Fix

It keeps bounds on the time of the newest of each. An older zone holds for its own entry, and a heartbeat restores the
newer one. If the order of two sources is unknown after a wait, the robot has no zone. Dropped events count as naming an
unknown zone, also for observed vehicles.

A pose or a retained value cannot be restored, so an overflow entry follows one that is late and outdated. The
evaluation trusts neither across it.

## Cost

Poses and retained values that are out of order by less than 0.5 s keep the order of arrival. The late retained value is
unconfirmed also if the newer one is of another type.

## Test

`keeps_the_newest_zone_whichever_event_arrives_last`, `keeps_no_zone_that_a_dropped_event_can_have_replaced` and
`ends_the_validity_of_a_pose_or_a_retained_value_that_arrives_after_a_newer_one`.
