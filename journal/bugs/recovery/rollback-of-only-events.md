# A rollback that lost only events went undetected

**Found by.** An independent test of [an earlier fix](rollback-without-a-leader.md), by a model.

**Symptom.** Events were recorded and archived after a snapshot, and no operator changed anything. The rolled-back cluster reported no
problem, and acknowledged 20 events.

**Cause.** The check compares the numbers of the archived states, and recording alone caused no new one.

**Fix.** The leader also writes a copy once in each `archive.interval_s` in which the transparency log has grown. That left up to an hour
undetected. So while the log grows, it reserves a number every 10 s, and writes it to a small marker that a starting node and a restore
compare too. Each copy has one marker, which is overwritten: a series would leave 8,640 delete markers a day for listings to skip.
The first version acted on the listing only after it had read the marker. With 0.9 s for each request that outlasted the 5 s for which writes
wait, as an independent test by a model showed, so a later copy now stops writes at once.

**What cannot be fixed.** A rollback to after the latest marker leaves the disks and the archive of a cluster that lost power at the snapshot,
which must record. Only a marker before each acknowledgement would differ, and the archive must never delay one. The lost events are
`recorder_loss` once their robot connects.

**Cost.** While robots record, one copy of the control state every hour, and one Raft entry, listing and upload every 10 s. Shorter rollbacks
now stop recording until an operator acts. So does the loss of two disks while the third node is more than 10 s behind.

**Test.** `rollback_that_loses_only_events_is_reported` and `rollback_to_after_the_latest_state_copy_acknowledges_nothing_until_a_restore`.
