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

The first version of this fix scanned up to the `latest` of every listed match. An independent test, by a model, showed that one unanchored match then took an oldest-first search of the
archive from 0.15 s to 35 s, named a covered robot, and listed nothing after a timeout. A match waits only for those with a smaller `hlc`, so replicas now report a lower bound on the `hlc` of what they omit.
A search also stops repeating after an eighth of its timeout, and keeps the previous list if a repetition times out.

Extended seed 21 showed two swapped matches in a newest-first list. One known way is now checked by `find_delayed_citation`: a match that cites an omitted one waits for every listed match with a
smaller `hlc` than the token's. That seed was not traced, since its schedule changed with the code.

**Cost.** A search that lists a match with a wide interval, while another robot's `hlc` lags behind that match's, scans up to eight times and evaluates up to 131,000 candidates.

**Test.** `limited_search_is_a_prefix_of_the_unlimited_one`, `large_unanchored_boot_displaces_no_match_or_is_named`, `early_unanchored_match_is_first_however_many_matches_it_overlaps`,
`citation_of_an_omitted_match_does_not_reorder_the_last_matches`, and `check_limited_searches` in each extended seed.
