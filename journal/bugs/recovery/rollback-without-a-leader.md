# A rolled-back cluster acted although the archive could show the rollback

**Found by.** Reading [the earlier fix](rollback-acknowledged-events.md), by a model.

**Symptom.** Two of three rolled-back nodes acknowledged events 5 s after their start, although they had read a later state
in the archive. A leader that had not read the archive could split a shard, and so assign ids that the archive already uses.

**Cause.** Only a leader could establish a rollback. Only requests, and not the planner, waited for the check.

**Fix.** The archived state's version was committed, so every majority of the voters has it in some log. A node that sees a
live majority without it acknowledges nothing, for as long as that lasts. The leader splits no shard until it has read the archive.

**What cannot be fixed.**

- Without an archive, the disks and inputs are those of a cluster that was stopped since the snapshot, which must record.
- An archive that does not answer looks like an outage, and a minority like a warehouse that is cut off. Both must record.
- A robot that names acknowledged entries which no node has proves a loss. But recording must continue after one.
- A witness's refusal is unsigned, and comes from another party. If it stopped recording, any witness could stop the fleet's.

**Cost.** One old disk, one lagging voter and the third one down now stop recording. A leader that starts during an outage of the
archive splits no shard until that ends. A warehouse that restarted while cut off can refuse segments for up to 2.5 s when its link returns.

**Test.** `majority_that_is_behind_the_archive_acknowledges_nothing_without_a_leader`, which replaces a test that expected the
acknowledgement; `only_a_majority_whose_logs_lack_the_archived_state_is_rolled_back`;
`leader_splits_no_shard_until_it_has_excluded_a_rollback`; and, expected to fail,
`known_issue_rolled_back_cluster_without_an_archive_acknowledges_events`.
