# A fork's trunk depended on segment boundaries

**Found by** the deterministic simulation's comparison of routes, in 1 of 300 seeds.

**How it showed.** An export of a forked robot had an `unclean_restart` span that the query lacked.

**Cause.** Most missing spans come from the trunk. Segments are linked in the order of their first sequence, so the branch with a segment that
crossed the fork became the trunk. After a resend, replicas have different segments.

**Fix.** A forked chain is linked a second time, with every segment split at each fork. The entries' hashes then decide.

**Tests.** `segment_boundaries_change_no_span_of_a_fork`, and the vectors `crossed-fork-0` and `crossed-fork-1`.
