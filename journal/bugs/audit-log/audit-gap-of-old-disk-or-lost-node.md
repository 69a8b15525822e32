# An old disk or a declared loss hid a cut-off node's audit entries

**Found by.** An independent test of the operator's tools, by a model; the firewall by reading.

**Symptom.** A node served a query without a peer, and then got an older data directory or was declared lost. `cbb audit`
omitted the query and exited 0. So it did after an empty disk, if a firewall had rejected the peers' connections.

**Cause.** Only a start with an empty disk asked the peers for their observations, and they take a refused connection for a
stopped process.

**Fix.**

- Before a node answers with one copy, it notes the entry's head and time in a file beside its identity file. A start that
  finds those entries nowhere records their period. This needs no observation, so no firewall affects it.
- A snapshot of the whole machine has an old note too. So the data directory has a counter, which increases every 10 s
  and which the observers see. A node whose counter is behind theirs is checked like one with an empty disk.
- `declare-lost` and `remove` make the same check for the node that leaves. Its return withdraws the period.

**What remains.** If the machine is lost behind a rejecting firewall, all that survives is the same as after a process that
was killed; if it is rolled back to a snapshot from the cut, the same as after a partition without requests. No rule can
tell them apart. Naming a period in both would make `cbb audit` exit 3 for ever after every partition, and refusing
requests without a peer would break the promise that the last replica answers. The rollback of a whole machine also
goes unnoticed if no observer answers within 2 s of its start.

**Cost.** One more sync for an act with one copy, and one every 10 s. While an observer is down, a starting node lists its
entries up to 2 s later. `cbb audit` exits 3 for the period of a lost machine that was only switched off, or that no
running peer observed. `cluster_restarts_with_one_node_gone_for_good` and the promise check's `restart_cluster_without_node`
expected status 0 there, although their peers see the same as in the tester's case. Both now accept exactly that problem.

**Test.** `names_the_entries_that_a_node_behind_a_rejecting_firewall_lost_with_its_disk`,
`names_the_period_of_an_isolated_node_whose_whole_machine_is_rolled_back`,
`names_the_period_of_an_isolated_node_that_is_declared_lost_until_it_returns`, and, expected to fail,
`known_issue_lost_node_behind_a_rejecting_firewall_hides_its_audit_entries`.
