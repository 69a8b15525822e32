# A hold gave no warning of an expiry that a paused primary then committed

**Found by.** An independent test of clients' requests under faults, by a model

**Symptom.** `hold create` exited 0 without a warning, and its payloads were deleted seconds later.

**Cause.** Any majority could confirm that no expiry was pending, but only the node that had logged one knew whether it had
written the catalogue entry.

**Fix.** For each node that does not answer, its latest logged expiry of each shard must be in the catalogue, by digest.
Otherwise the command exits 1, with the hold in force. The cost is that it also does so for a day after a node has died
during such a commit.

**Test.** `hold_fails_only_while_an_unreachable_or_restarted_node_has_an_uncommitted_expiry`.
