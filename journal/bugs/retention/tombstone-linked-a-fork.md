# A forked robot was `expired` in a window of which nothing had expired

**Found by** an independent test of the operator's tools, by a model.

**Cause.** Since bc837437 a query reads the entries between a fork and its window. A tombstone or an unreadable object among them became a
defect, which then explained the open end of the other branch.

**Fix.** Such a range links nothing, so it is not read.

**Test.** `expired_entries_between_a_fork_and_a_window_do_not_make_it_expired`.
