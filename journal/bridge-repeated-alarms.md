# A restart of the bridge repeated an emergency stop

**Found by.** An independent test of the clients and connectors, by a model.

**Symptom.** One collision counted twice, the second time as an urgent event in a covered span. An error that cleared during
the stop got no `error_cleared`.

**Cause.** The checkpoint lacked the errors and the safety state, and "unknown" was taken as "none".

**Fix.** The checkpoint has both. After a crash it can be a second old, so a stop that ended in that second and began again
during the outage gets no second event; the skipped `headerId`s make that span incomplete, and the state itself is recorded.

**Test.** `records_only_the_alarms_that_changed_across_a_restart`.
