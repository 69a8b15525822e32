# A successful pass left due payloads

**Found by.** The recovery simulation.

**Symptom.** `cbb retention apply` exited 0 after a node's outage or during a change of a shard's replicas, and a due payload was still
served.

**Cause.** With an archive, only the primary decides, from its own store. A primary that has just returned lacks the records of its outage.
Each node lists its shards at its own time, so a shard can have no primary in a pass.

**Fix.** The primary first fetches what another replica has. Each node reports the shards that it has decided, and the command fails if one
is missing. Letting every replica decide was rejected on paper: it triples the work, and a later commit would follow the rewrite.

**Cost.** One inventory from each peer for each shard and pass. A primary that is still copying its shard fails that shard after 20 s. A
scheduled pass that skips a shard still leaves it for the next day.

**Test.** `primary_that_has_missed_records_expires_them` and `pass_fails_if_no_node_was_the_primary_of_a_shard`. The simulation's seeds have
shifted, and were not replayed.
