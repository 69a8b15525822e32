# A rolled-back cluster acknowledged events that the runbook then discarded

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** After a detected rollback, the operator returned to the current directories, as the runbook says. All 50 events that had
been acknowledged in between were `recorder_loss`.

**Cause.** Ingest ignored the rollback, and the runbook did not say that both sets of directories then have acknowledged events.

**Fix.** A coordinator saves no robot's record while the control state is marked as rolled back. Robots upload their backlog right after
a start, so a node also delays its writes until it has compared its state with the archive's, for at most 5 s. An unlimited wait was
rejected: recording must continue during an outage of the archive, and without a Raft majority. For what is acknowledged in those cases,
or without an archive, the runbook now has a procedure that merges the stores.

**Cost.** A rolled-back cluster records nothing until an operator acts, and a full spool refuses events. A node that starts while the
archive hangs, or that is behind the archive without a leader, records 5 s later.

**Test.** `rolled_back_cluster_leaves_new_events_on_the_robots` and
those of [a later fix](rollback-without-a-leader.md). The procedure needed no new code, and
`return_to_the_current_directories_merges_the_events_of_an_undetected_rollback` follows it.
