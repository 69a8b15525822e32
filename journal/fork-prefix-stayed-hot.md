# A replica served the expired prefix of a fork

**Found by** the deterministic simulation with a shared archive.

**Cause.** A fork's common prefix belongs to the branch that a node has received first. If the primary archived it with the other branch,
no extent of the replica's own branch covered it. It stayed hot for ever, and retention never reached it.

**Fix.** After an import, a replica compares such a prefix with the other branch's extents, and rewrites its files without it. If a tombstone
hides the hash, each record must be as old as the tombstone, and each retained one must match by hash. Letting the replica archive its prefix was
rejected on paper: the primary would not index that duplicate, and would delete its object under the replica.

**Test.** `replica_that_received_the_other_branch_first_releases_the_common_prefix`.
