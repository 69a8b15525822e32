# The bridge checked only some messages for a delay

**Found by.** An independent test of the clients and connectors, by a model.

**Symptom.** An emergency stop or a pose was dated 4 to 5 s late in a covered span: after a vehicle reconnected and sent its
buffer, on the `visualization` topic, and for the second state of a whole-second `timestamp`.

**Cause.** Every `connection` message cleared the clock reading, only `state` had one, and an equal `timestamp` was taken as
a constant one.

**Fix.** Both topics have a reading, which only `OFFLINE`, `HIBERNATING` or a restarted `headerId` clears. An equal whole
second is checked once the clock has been seen to run. Orders stay unchecked: a master control can stamp an order long before
it sends it.

**Test.** `reports_a_state_that_is_later_than_the_vehicles_earlier_ones`.
