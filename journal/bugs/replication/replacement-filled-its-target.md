# The replacement of a dead node filled its target

**Found by** a test on real processes with a small spare disk.

**Symptom.** A dead node's shard was copied to a node on which it did not fit. That node's other shards then had two writable copies. A drain did the same.

**Cause.** The only known size of a shard was an estimate of about three times the real one. So a required move [took any node](full-replica-never-replaced.md) if the estimate fitted nowhere.

**Fix.** Every move needs room. If a required move finds none, the leader asks the replicas to measure the shard from their indexes, and the status names a shard that still fits nowhere.

Two options were rejected by reasoning. A size in each index entry would change the store's format. A measurement at every report would read all indexes in a storm, although the estimate nearly always fits.

**Cost.** A shard that fits only by its stored size moves 10 to 20 s later. A node spends at most a twentieth of its time on measurements while a shard fits nowhere. A shard needs a sixteenth more than its size, so one that would just fit keeps two copies.

**Test.** `dead_node_is_replaced_only_where_the_stored_size_of_its_shard_fits` and `shards_of_a_dead_or_drained_node_move_only_while_they_fit`. `dead_or_drained_node_is_replaced_although_the_estimates_do_not_fit` required a move without room, and now requires it once a measurement fits.
