# Context, order and counts depended on the entries that were loaded

**Found by** the promise check's comparison of tiers, a review of the code by a model, and an independent test of searches, by a model.
The promise of equal answers in every tier had been narrowed twice, and its checker excused more than even that.

**How it showed.** After archiving, an answer had other context events, other statuses of their citations, and another order of concurrent
events. A count differed from the list by one in 8 of 3,454 windows, and a search omitted an event at a range's end.

**Cause.** The archive reads whole blocks where a hot replica reads records, and every step used all that was loaded. The context budget counted
loaded entries, a loaded target was always listed and `resolved`, and unlisted entries took part in the sort. A replica's scan
estimated an event's time from the end of its block, which can be tighter than the query's interval. Of two replicas' last
overflow or hole before a window, the earlier one was taken.

**Fix.** The budget counts the window's entries and all cited tokens, and a target beyond it is omitted even if it is loaded. The outermost
context resolves only listed targets. Only listed entries are sorted, with both ends of any citation that `hlc` or the intervals do not order.
`coverage_basis` and anomalies describe the window's own entries. A scan's estimate contains the query's interval, and holes are those that
no replica fills. The promise is whole again, and its checker compares every field.

**Cost.** `coverage_basis` is `estimated` more often. Cited entries that are already loaded are read again with their anchors.

**What remains.** Evidence that is itself incomplete or contradictory can still date an event differently by route: while its anchor entry
is missing, the seal at the end of the loaded run stands for it, and a faulty monotonic clock is found only among the loaded anchors.
A bundle beyond its budget also lists the causes of rare events, on purpose.

**Tests.** `context_is_the_same_in_the_archive_within_and_beyond_its_budget`, `answers_and_bundles_agree_with_the_true_history`,
`estimate_contains_the_interval_that_slow_anchors_give`, `discontinuity_is_an_overflow_of_any_replica_or_a_hole_of_all`,
`test_detects_any_difference_in_context`, and the vector `omitted-loaded-target`.
