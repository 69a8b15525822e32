# Unreadable, lost and deleted entries of a branch had only the reason `fork`

**Found by** the deterministic simulation, as K61 and one half of K66.

**Symptom.** An answer lacked a saved event of a forked robot, and named its time only as `fork` or `unclean_restart`. Nothing was deleted wrongly.

**Cause.** A defect names sequences and no branch, and only a hole of the trunk gives a span. Either branch can be the trunk. Three kinds of defect had no other way into the answer:

- Entries that the index lookup had found, and that no replica then served, as when retention rewrites them during the last attempt of a query.
  The robot was made unavailable only if the chain had a `recorder_loss` too.
- A loss that the robot had declared, once it had forked from an image before that loss.
- Deleted entries at the end of a shorter branch, or before an entry with wide bounds. The evaluator infers such a span from the neighbouring entries of all branches, and chose none or the wrong one.

**Fix.** A forked chain with unreadable entries is `replicas_unavailable` for the window. For a declared loss after the fork that has not returned, the record attests a `lost_spans` entry
from the fork to the report. It also attests the times of each tombstone of a forked chain in `expired_spans`, even if only the replies show the fork and it has no finding yet. Spans for the holes of every branch would be narrower, but both verifiers would need a new rule.

**Cost.** These spans are wider than the missing entries. They lie in a window in which the robot is `fork` already, or shortly before it.

**Test.** `loss_stays_named_after_its_robot_forks_from_an_earlier_image` has a schedule. The other two kinds have only the unit tests `unreadable_entries_make_only_a_forked_chain_unavailable` and
`tombstones_of_a_sealed_stream_are_attested_only_beside_a_fork`. A schedule that damaged the archive at random did not show the first kind in 40 seeds.
