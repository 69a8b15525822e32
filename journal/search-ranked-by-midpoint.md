# A limited search omitted a robot's first or last matches

**Found by.** An independent test of clients' requests under faults, by a model.

**Symptom.** After an agent had resent saved entries, `search --newest-first` listed older matches of another robot, and named no robot.

**Cause.** Replicas ranked a match by the middle of an estimate that only has to contain its interval. A resent block that overlapped the one to be dated
made that estimate unbounded below, and slow anchors widened it on one side. The evaluation never saw the dropped candidates.

**Fix.** A match is ranked by the best time that it can have, so the evaluation's check of the scanned time holds, and asks for more candidates where it
must. An overlapping block dates no other. Also, `replicas_unavailable` now replaces a robot's earlier reason, which had hidden it in a count.

An independent test of that fix, by a model, showed that an unanchored boot with more matches than the limit then displaced all events up to its upload.
A bounded estimate of over 5 s is therefore ranked by its middle again, which its script checks. Events of the first half can still be displaced: the evaluation should
count only matches whose `earliest` is in the scanned time.

**Cost.** A search evaluates an eighth more candidates, and repeats its scan more often where matches are denser than the estimates are wide. Not measured.

**Test.** `wide_estimate_drops_no_match_that_can_be_the_best`.
