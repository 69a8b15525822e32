# A replica served the expired entries of a fork

**Found by** the deterministic simulation with a shared archive.

**Cause.** A record's branch depends on the order of arrival, and an extent makes the blocks of only one branch obsolete. What a replica had on
another branch than the primary stayed hot for ever, and retention never reached it.

**Fix.** After an import, a replica compares such blocks with the other branches' extents by hash, and rewrites its files without them. A first
version handled only the common prefix, and four of seven seeds still failed: with holes, one local branch mixes both histories. If a tombstone hides the
hash, an extent must continue the hot run, each record must be as old as the tombstone, and each retained one must match by hash.

Other blocks expired before the replica had compared them, and stayed. A replica now runs its own pass over those, once every rule has
expired for them. That is safe since a primary declares each duplicate extent as replaced before it deletes the object.

**Cost.** One read of the archive for each such block.

**Tests.** `replica_that_received_the_other_branch_first_releases_the_common_prefix`, `replica_that_received_a_fork_in_any_order_keeps_no_hot_block`,
`replica_deletes_the_blocks_of_a_fork_that_expired_before_it_compared_them`, and the simulation's comparison of routes, which now includes forked robots after retention.
