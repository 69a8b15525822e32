# One wrong clock cancelled the pause after a restore

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** With the restoring machine 30 days behind, retention deleted events whose hold had yet to be repeated, and
`cbb audit` exited 0 across the restore.

**Cause.** The restoration was dated by that machine's clock.

**Fix.** A restoration has no time until a node with a confirmed clock completes it. Until then retention is paused and
the audit log's lost period has no end.

**Cost.** A restored node is ready only once two clocks agree.

**Test.** `restore_is_dated_by_the_nodes_and_not_by_the_machine_that_runs_it`.
