# A restore forgot what the surviving disks and the backup knew

Found by an independent test of the operator's tools, by a model. Without an archive, the events of a robot that was
enrolled after the backup stayed hidden on a surviving disk, and a second restore dropped the keys of earlier bundles.
The restore after a rollback erased the backup's findings and holds.

## Cause

One state replaced all others. The store knows streams by robot id, and a repeated enrolment gave a new one.

## Fix

`cbb restore` copies each disk's control state to `superseded/`. After its start, the node commits what only that state
has: sites, maps, robots under their old ids, findings, holds and public log keys. The same commands merge the backup
into the archive's state. Restoring from the newest disk was rejected: the command sees only one machine.

## Cost

Two new commands in the Raft log. Tokens are not merged. A robot that is enrolled again before the surviving node has
started gets a new id, and its earlier events stay hidden.

## Test

`surviving_disk_returns_the_robots_holds_and_log_keys_since_the_backup`, and
`rolled_back_cluster_enrols_nobody_without_its_archive_and_keeps_findings_and_holds_through_the_restore`.
