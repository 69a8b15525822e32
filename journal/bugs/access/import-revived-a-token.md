# The import of a lagging disk revived a revoked token

**Found by.** An independent test of the merge of tokens, on real processes.

**Symptom.** Without an archive, the only surviving disk had an administrator's token and lacked its revocation. After the import, the token downloaded a backup.

**Cause.** The merge had begun to add every unexpired token of the other history. No disk shows that it has that history's last state.

**Fix.** That addition is undone. A lost token is easily created again, and a revived one discloses every key.

**Test.** `each_act_of_either_history_is_in_force_after_every_disk_is_imported` requires that each valid token is one of this history.
