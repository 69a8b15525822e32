# A shard that moved back hid an archived fork

**Found by** an independent test of the core, by a model.

**Symptom.** Four nodes were drained and activated in turn. Queries then listed 0 of a forked robot's 80 events, until the nodes
restarted. Recovery and hand-off could fail with `no readable record ... has MissingComparison`.

**Cause.** The children of a cold page inherit the branch that their extent has on this node, and were cached by location alone. A
second import numbered the branches differently, so a read of one branch found only pages of the other.

**Fix.** The cache and a search's pinned pages are keyed by location and layer.

**Cost.** A renumbered extent's pages are fetched again.

**Test.** `cached_pages_do_not_hide_extents_whose_branches_are_renumbered`.
