# The bridge checked only some messages for a delay

**Found by.** Two independent tests of the connectors, by models.

**Symptom.** An emergency stop, a pose or a command was dated 4 to 5 s late in a covered span: after a vehicle reconnected
and sent its buffer, on any topic but `state`, and for the second state of a whole-second `timestamp`.

**Cause.** Every `connection` message cleared the clock reading, only `state` had one, and an equal `timestamp` was taken as
a constant one.

**Fix.** States, visualizations, orders and instant actions each have a reading, which only `OFFLINE`, `HIBERNATING` or a
restarted `headerId` clears. An equal whole second is checked once the clock has been seen to run. Cost: a master control
that stamps an order long before it sends it makes that time incomplete.

**Test.** `reports_a_state_that_is_later_than_the_vehicles_earlier_ones`.

A further test showed that an order which was repeated unchanged counted as late (`repeated_order_is_no_delay`). A repetition has the same
`headerId` too; comparing only the `timestamp` hid the delay of a second command.

[Watermarks and the cluster's time](../../decisions/bridge-watermarks.md) have since replaced this comparison of timestamps, and its tests.
