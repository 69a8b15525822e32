# A restore reused versions, ids and epochs

Found by an independent test of the operator's tools, by a model. Two restores of one backup left the nodes with
different logs, and running robots ignored the restored placement of a shard that had moved.

## Cause

The version was the backup's plus 2^32 whenever that exceeded a slow count of seconds, so it was the same twice. Shards
kept their epochs. The range of new ids depended only on the number of restorations, which is equal for two restores of
one backup.

## Fix

The version counts microseconds, faster than any cluster commits. Every shard starts an epoch at it. Each restoration
takes a random range of ids; a state from an earlier release keeps its rule, so its commands replay alike.

## Cost

Ids after a restore have ten digits. Two restores of one backup that each add n rows collide with a probability of about
n in 10^9, and their order still depends on the clock of the restoring machine.

## Test

`restores_of_one_backup_reuse_no_id_or_epoch_and_supersede_every_disk`.
