# A search during a retention pass lacked matches and was complete

**Found by.** An independent test of the archive and retention, by a model.

**Symptom.** A `search --text --count` that read the archive while a pass committed counted part of 400 events, with `incomplete: false`.

**Cause.** The coverage is evaluated before the scan. The scan took a deleted payload or entry for one that does not match.

**Fix.** A replica reports the tombstones that it passes, and the deleted payloads that a condition needs. If one is certainly in the window, the robot is `expired`; at the
window's ends, or in a fork, its coverage is evaluated again. Evaluating it again in every case would double its cost, and could ask replicas that have yet to apply the pass.
The coordinator also checks that it loaded every candidate, not only the ends of each range.

**Cost.** One more index lookup for each step of a scan. Not measured.

**Test.** `search_during_a_pass_has_every_match_or_names_the_robot`, `tombstone_is_certain_only_in_a_window_that_it_overlaps`.

**A second cause.** In extended seeds 30503 and later 58, a search named a robot as `expired` that its query did not. Seed 58 was traced: the tombstone of a
resent record overlapped the start of a long cold block, and the scan dated that tombstone by the block. Only a tombstone that covers the block is now certain.
