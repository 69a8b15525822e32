# `cbb audit` omitted an isolated node's entries

**Found by.** An independent test of requests under faults, by a model.

**Symptom.** A node served an export without a peer. `cbb audit` through the others exited 0 without it, and through
that node it did not fail over.

**Cause.** The listing assumed two copies of each entry, while the writer accepts one. Its response was never marked as
degraded.

**Fix.** Any unreachable member is named, because a dead node looks like one that is cut off and serving. The command
fails over, and asks such a node itself for its entries. If that node's disk is destroyed first, its entries are gone
without a trace. Refusing reads on a lone node would prevent that, but breaks the promise that the last replica answers;
a warning after every new disk would never end. [A later fix](audit-gap-of-lost-disk.md) names that period.

**Cost.** `cbb audit` exits 3 while one node is down. An act waits up to 2 s for a live but slow peer.
`records_who_queried_and_exported_also_without_a_raft_majority` expected status 0 with a dead node; it now expects the
same entries with status 3, and status 0 after the node's return.

**Test.** `entries_of_an_isolated_node_are_listed_or_the_node_is_named`.
