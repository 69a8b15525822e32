# A report of a loss older than the uptime was answered before its sync

**Found by.** A new test of the agent, by a model.

**Symptom.** The agent answered `report_dropped_events` before its declaration was durable, if an earlier declaration already reached the start of the monotonic clock.

**Cause.** The check for a durable declaration cut the span off at that start. Late events already had this exception.

**Fix.** A loss from before the clock's start always needs a sync.

**Test.** `report_of_a_loss_before_the_start_of_the_clock_always_needs_a_flush`.
