# A restore lost the witness times of later shards

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** Without an archive, and although every disk survived, an incident that had been witnessed within seconds was `late_witness`
after a restore, if its shard was created or split after the backup.

**Cause.** The log finds records by the ids of a shard and of its recorder robot, and rosters by the site's id. A surviving disk returned
sites and shards under new ids. It did not repeat a split, so robots returned to a parent whose later trees lack them.

**Fix.** Sites and shards return under their old ids, with the recorder robot, the parent and the trees. A robot moves only from an
ancestor of the returning shard, so the order and the ages of the disks do not matter. The shard keeps the replicas on which its robots
have recorded since the restore, and copies from its old ones. The log resumes only after the restoration is complete. A larger clock
error bound of a site returns too, because verifiers reject a bundle whose bound is below the logged roster's.

**Cost.** Two new Raft commands.

**Left as it is.** A node that was declared lost can return after the log has resumed. Its shards then get new ids, and their events are
logged again. The resumed log has used the same indexes for other entries, so the old cosignatures prove nothing in it. Serving them needs a
second log head in the control state, which changes its stored format, and a prover that searches both. That was not built: the label only
understates a proof. `known_issue_node_that_was_declared_lost_returns_no_witness_times` shows it.

**Test.** `log_keeps_the_cosignatures_of_a_site_that_was_created_after_the_backup`,
`log_keeps_the_cosignatures_of_a_shard_that_was_split_after_the_backup`, and the tests of `superseded.rs` in `cbb-control-state`.
