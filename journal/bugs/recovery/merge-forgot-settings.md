# An import merged a hand-kept part of the control state

**Found by** independent tests on real processes and a reading of the code, by a model.

**Symptom.** After a rollback and the import of every disk, the gap was closed, but a retired log key signed again, a witness was gone,
and `cbb audit` exited 0 without committed entries. A removed node was a member again, and its key downloaded a backup. A site's time
zone and labels, tokens, tables, allowed webhook destinations and the deletion of a trigger were lost too.

**Cause.** `list_merge_commands` listed what someone had thought of. It could only add rows, because the state did not say which history had
overwritten or removed a value.

**Fix.** The merge destructures the state, and the stamping of settings matches every command, both without a wildcard. Each overwritten
value has a stamp ([decision](../../decisions/import.md)). Log keys, audit heads and attested periods are united. A merged removal
revokes the node's key for the API at once, and the leader then drains and removes the node as an operator would.

**Cost.** The state keeps one stamp for each setting that was ever changed, also for deleted triggers and tables. A change of the log's
settings now waits for its marker in the archive. A node with a merged removal is a member, and receives the control state, until its shards have moved.

**Test.** The property `each_act_of_either_history_is_in_force_after_every_disk_is_imported`, and
`import_repeats_the_removal_of_a_node_once_its_shards_have_moved`.
