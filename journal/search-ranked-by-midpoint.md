# A limited search omitted a robot's first or last matches

**Found by.** An independent test of clients' requests under faults, by a model.

**Symptom.** After an agent had resent saved entries, `search --newest-first` listed older matches of another robot, and named no robot.

**Cause.** Replicas ranked a match by the middle of an estimate that only has to contain its interval. A resent block that overlapped the one to be dated
made that estimate unbounded below, and slow anchors widened it on one side. The evaluation never saw the dropped candidates.

**Fix.** A match is ranked by the best time that it can have, so the evaluation's check of the scanned time holds, and asks for more candidates where it
must. An overlapping block dates no other. Also, `replicas_unavailable` now replaces a robot's earlier reason, which had hidden it in a count.

**Cost.** A search evaluates an eighth more candidates, and repeats its scan more often where matches are denser than the estimates are wide. Not measured.

**Test.** `wide_estimate_drops_no_match_that_can_be_the_best`.

## A limited search was no prefix of the unlimited one

**Found by.** An independent test of that fix, by a model.

**Symptom.** An unanchored boot with more matches than the limit displaced all events up to its upload. Among dense events, the first or last matches depended on the limit.

**Cause.** A match counted as settled once its interval touched the scanned time. The list is a causal sort, in which a wide interval moves a match past others that were no candidates.
The first candidate of a chain also waited for omitted ancestors, which it does not if its predecessor is a match.

**Fix.** `find_exact_prefix` computes how much of the list no dropped match can change, and the scan is repeated until that reaches the limit. A newest-first search also loads each
chain's preceding entry. One chain takes at most 16,384 candidates, or half of them, so a large boot leaves room for other robots. From 32,768 candidates or 524,288 loaded
entries on, the search names the robot that it cannot order as `time_unknown`.

**What failed.** Ranking an estimate of over 5 s by its middle: events of its first half were still displaced, and so were all beside a boot without a lower bound. Counting only matches
whose `earliest` is in the scanned time would have loaded a whole boot, however large, and does not settle an oldest-first list.

**Cost.** A search that lists a match with a wide interval scans up to eight times, and evaluates up to 131,000 candidates. Not timed.

**Not covered.** A match that cites a dropped one waits for every listed match with a smaller `hlc` than the token's. That could swap two matches whose intervals overlap, if one robot's `hlc` lags. No test has shown it.

**Test.** `limited_search_is_a_prefix_of_the_unlimited_one`, `large_unanchored_boot_displaces_no_match_or_is_named`, and `check_limited_searches` in each extended seed.
