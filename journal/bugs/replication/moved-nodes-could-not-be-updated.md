# Nodes that had all moved could not be updated

**Found by** a test on real processes that restarted three nodes in another subnet.

**Symptom.** `cbb node update --address` failed without a majority, which the nodes could not form without that update.

**Cause.** An address took effect only once it was committed. The table `[moved_addresses]` worked, but needed an edit and a restart of every node.

**Fix.** A node without a majority uses the new address at once, shares it with the nodes that it reaches, and commits the update when a majority has formed. After a committed update, it tells the moved node where the others are.

**Cost.** The commands before the majority still fail, although they take effect later. A pending address is only in memory.

**Test.** `node_update_moves_all_nodes_without_a_majority`.
