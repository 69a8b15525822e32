# A restart of the bridge repeated an emergency stop

**Found by.** An independent test of the clients and connectors, by a model.

**Symptom.** One collision counted twice, the second time as an urgent event in a covered span. An error that cleared during
the stop got no `error_cleared`.

**Cause.** The checkpoint lacked the errors and the safety state, and "unknown" was taken as "none".

**Fix.** The checkpoint has both. The first fix trusted it after a crash too, when it can be a second old, and another test
showed that this hid a new stop. After a crash, active alarms are therefore still recorded again: a repeated stop is the
lesser error.

**Test.** `records_only_the_alarms_that_changed_across_a_restart`.
