# A new replica added unlogged entries to the bundle of an old window

**Found by** an independent test on real processes, by a model, as K123.

**Symptom.** For about a second after a paused replica had been replaced, the bundle of a window that had ended 30 s earlier had a range that was not in the
transparency log. The export gave no warning. The window itself was proven.

**Cause.** A new replica stores live entries before it has copied the older ones. Its index lookup took the first entries that it had for the neighbours of the window,
and the plan read what any replica's lookup needed. Those entries were newer than the last tree of the log.

**Fix.** The planner discards the lookup of a replica that has a hole which another searching replica lacks. That lookup still counts if it has an entry which the other replica
lacks, unless that entry follows an unbroken run over the window and declares no loss.

**Cost.** None for a stream without a hole. A bundle of a window that has just ended can still have unlogged entries, because a cluster without witnesses does not wait for its log.

**Test.** `old_window_is_logged_while_a_paused_replica_is_replaced`, which failed without the fix, and `search_of_a_new_replica_counts_only_if_it_can_have_found_more`.
