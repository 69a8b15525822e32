# A restore placed robots away from their data, or dropped them

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** A robot whose site needed a node label from after the backup never came back. Other robots got a shard on
empty nodes: answers lacked their events, and a false `recorder_loss` stayed.

**Cause.** A recovered robot was placed like a new one. A refusal was only logged before the superseded state was
deleted. Nothing recorded that a shard had moved since the backup.

**Fix.** The robots of an unknown shard get a new one on the old replicas, which count as up to date only after they
have recovered from each other. A known shard gets the replica set that the disk knew as a previous one, so the ordinary
move reads and copies it. Node labels return too. No hole is reported until the restore is complete, and a robot that
still cannot be recovered gets a finding.

**Cost.** Three unreleased Raft commands replace one. A shard that had moved is unavailable until two of the nodes that
it moved to have started.

**Test.** `restore_reads_new_and_moved_shards_from_the_nodes_that_have_their_data`, and
`surviving_disk_returns_a_labelled_site_and_a_longer_retention_rule`.

## A second cause

The control of another test then showed the same for a robot that returns into a shard of the backup: two new disks had
recovered that shard a moment earlier, and called the robot `not_sealed` until their next comparison. No shard is
recovered before the restore is complete now, so until then every answer says `replicas_unavailable`. The test is
`new_disks_do_not_answer_for_a_robot_that_a_surviving_disk_adds_to_their_shard`.
