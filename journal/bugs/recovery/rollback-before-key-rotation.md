# A rollback to before a key rotation left the cluster without a leader

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** After all data directories were rolled back to before `node rotate-key`, no leader was elected and no rollback
was reported. `cbb backup --as-node` was refused.

**Cause.** The identity file is outside the data directory, so each node authenticated with a key that no registry had.

**Fix.** If a node's own contact lists another of its keys first, it uses that one after each connection that got no
response. It then announces its current key again. Switching to the registered key for good was rejected: it would undo the
rotation, and lock out a node whose registry merely lags. Such a node can now spend one more connection attempt, 100 ms. A
key that was both introduced and replaced in the lost period stays unregistered.

**Test.** `nodes_register_their_keys_again_after_a_rollback`.
