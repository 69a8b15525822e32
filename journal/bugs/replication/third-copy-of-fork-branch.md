# A fork's third branch never got its third copy

**Found by** an independent test of replication, by a model.

**How it showed.** A robot booted three times from one image, and a node paused during the third run. That node lacked
340 acknowledged events for good.

**Cause.** Repair took a branch as complete if the node had its last entry and a cache said that it had been fetched that
far. The cache's key was the hash before the branch, which sibling branches share.

**Fix.** The cache is gone. Repair follows the local hash links backwards from the branch's last entry, and fetches
wherever they end. A peer that does not supply a listed entry is an error, so neither a recovery nor a hand-off ends on it.

**Cost.** One hash lookup for each local range of a branch whose boundaries differ from the peer's, in each comparison.

**Test.** `repair_copies_the_start_of_a_third_branch`.
