# A kill erased a reported loss

Found by an independent test of the robot's libraries, by a model.

## How it showed

`report_dropped_events` and `flush` were answered, the agent was killed, and the reported span was covered.

## Cause

The report stayed in memory until the next event or heartbeat. An unclean restart names only the span after the last
entry.

## Fix

A loss that began before the head wakes the writer, which records it at once. `flush` records it too, and fails if
there is no space for it. It may use a part of the spool's reserve.

## Cost

Up to one more segment in each seal interval of an idle robot.

## Test

`keeps_a_reported_loss_through_a_power_cut`.
