# A search gave revoked entries wider intervals than a query

**Found by.** an independent test of the answers, by a model

**Symptom.** An entry after a revocation was 1.17 s wide in a search and 23 ms in a query, so searches and counts had further
matches.

**Cause.** A search read the entry and its anchors, and nothing between them. An evaluation joins only sealed entries across
a hole, so the anchors were on other branches.

**Fix.** `find_anchors` adds the entries between, as it does for a forked chain: at most 16,384 on each side.

**Test.** `search_gives_a_revoked_entry_the_interval_of_the_query`
