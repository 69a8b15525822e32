# A rollback that lost only events went undetected

**Found by.** An independent test of [an earlier fix](rollback-without-a-leader.md), by a model.

**Symptom.** Events were recorded and archived after a snapshot, and no operator changed anything. The rolled-back cluster reported no
problem, and acknowledged 20 events.

**Cause.** The check compares the numbers of the archived states, and recording alone caused no new one.

**Fix.** The leader also writes a copy once in each `archive.interval_s` in which the transparency log has grown. By default that is
sooner than any of those events is archived. A copy in each node's pass would cost one whole state for each node.

**Cost.** One copy of the control state every hour while robots record. A rollback by less than that can still go undetected.

**Test.** `rollback_that_loses_only_events_is_reported`.
