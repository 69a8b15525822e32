# Two inputs that the fix for lost audit entries missed

**Found by.** An independent test of [that fix](audit-gap-of-old-disk-or-lost-node.md), by a model.

**Symptom.** `cbb audit` omitted a query and exited 0 if a cut-off node served it after `declare-lost`, or if the node's whole
machine was rolled back after both observers had restarted.

**Cause.** The period ended at the declaration, which does not stop a node that is only cut off. The observed counters were only in memory.

**Fix.** Unless the node's address refuses a connection at the declaration, its period lasts as long as it can accept tokens without
a leader. Observers save the counters with their own.

**Cost.** After a silent machine is declared lost, `cbb audit` exits 3 for the following day too. A listing reads the chains from the
time of each departure. An old disk gets a period if both observers were stopped meanwhile, so the promise check accepts that one
after `restore_old_disk_beside_stale_peer`.

**Test.** `names_the_period_of_an_isolated_node_that_is_declared_lost_until_it_returns` and
`names_the_period_of_an_isolated_node_whose_whole_machine_is_rolled_back`.

## A false period

The same test stopped a drained node, restarted the others in turn, and removed it. No observer remembered its last answer, so
`cbb audit` named a period. A starting observer now continues the other one's evidence. The test is
`names_no_period_for_a_stopped_node_whose_observers_restart_in_turn`.
