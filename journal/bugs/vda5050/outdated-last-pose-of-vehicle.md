# A bridged vehicle's last pose was an earlier one

Found by an independent test of the clients and connectors, by a model.

## How it showed

A vehicle drove to x = 11 and went offline. For a later window, `last_poses` had it at x = 7.

## Cause

The recorder searches for a chain's last pose, whichever vehicle it is of. The evaluation listed each vehicle's last
loaded pose, also from a record that was loaded only because another vehicle's states cite an order in it.

## Fix

A pose is listed only if every entry from it to the chain's last pose is loaded.

## Cost

A vehicle that has been silent before the window usually has no row. The index knows a record's subjects and whether it
has any pose, but not whose, so finding every vehicle's last pose would read the history.

## Test

`answer_has_no_last_pose_that_an_unloaded_entry_can_have_replaced`.
