# An isolated node lost audit entries silently with its disk

**Found by.** An independent test of requests under faults, by a model.

**Symptom.** A node that was cut off served an export and then lost its disk. `cbb audit` listed no export, and exited
0.

**Cause.** The last replica must answer, so an entry can have one copy. Nothing recorded that such a copy might have
existed.

**Fix.** The entry cannot be saved, but its period can be named. Two peers observe each node. They vouch for it if it
answered that every entry had two copies, and from then on either answered or refused connections. A node that starts
with a new disk asks for that, and otherwise writes the period into the audit log. So a process that was stopped for a
new disk leaves no warning, and a machine that was silent does. Still unnoticed: a firewall that answers with a reset,
and an old disk in place of an empty one, because both look exactly like a stopped process. A node that never returns is
named until an operator declares it lost.

**Cost.** Five small calls a second per node. `cbb audit` exits 3 for that period for ever, also if the machine was only
switched off. The test that was expected to fail is now the first one below.

**Test.** `names_the_period_of_an_isolated_node_that_lost_its_disk`, and
`names_no_period_for_a_node_that_was_stopped_until_it_got_a_new_disk`.

## A node without an earlier entry

Another independent test of the operator's tools, by a model, stopped both observers first. The first fix then named a
period only for a node with a committed entry, to spare first starts. Now only a node that has never served, or that starts
during a restore, is exempt. So a disk that is replaced while all nodes are stopped gets a period too. The test is
`names_the_period_of_a_lost_disk_that_no_peer_has_observed`. The same tester showed that declaring the node lost ends the
warning and names no period. [A later fix](audit-gap-of-old-disk-or-lost-node.md) covers that, the old disk and the firewall.
