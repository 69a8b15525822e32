# A restored log continued from the wrong head

Found by an independent test of the operator's tools, by a model. With an old backup, archived cosignatures were
discarded and incidents became `late_witness`. With a recent one, `cbb log entries` failed and exports waited 20 s.
After retention, new exports did not verify.

## Cause

The log always continued from the backup's head, whichever of its records had survived. Logging history again also
merged a kept segment and a tombstone into one leaf, whose end no bundle can reach.

## Fix

A restore suspends the log. Once each shard has a recovered replica, the leader reads the ends of the recorder's chains
and resumes from the last round that survived, with the trees and attestations whose roots match it. `cbb restore`
cannot decide that, because it does not see the other disks. A tombstone is its own leaf.

## Cost

The log waits for every shard after a restore, which the status names, and needs one new command. A round that is lost
before a surviving one, as when two shards were archived up to different times across a change of leader, still leaves a
hole in `cbb log entries`.

## Test

`log_keeps_the_archived_cosignatures_whether_the_backup_is_older_or_newer` and
`leaf_of_a_kept_segment_does_not_end_in_a_tombstone`.
