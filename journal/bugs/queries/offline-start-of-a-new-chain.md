# A new chain that started offline uncovered all history

**Found by** an independent test of the robot's library, by a model.

**How it showed.** A replaced computer had no network in its first boot, and lost power. Every earlier window became `unclean_restart`, and
listed the new computer's events.

**Cause.** Nothing gave the first boot of a later chain a lower bound.

**Fix.** A chain starts after the enrolment that registered it, which the record states in `enrolled_chains`, or after the entry that its
genesis names. A query reads both entries when a chain starts without an anchor. A chain that follows a wiped spool names no predecessor, and a
clone could have recorded it at any time, so it keeps its open start.

**Tests.** `new_chain_does_not_start_before_its_enrolment_or_its_predecessor`,
`offline_start_of_a_replacement_leaves_earlier_windows_covered`, and the vector `dating`.
