# A pass counted no record behind a backlog

**Found by** independent tests on real processes.

**Symptom.** `cbb retention set`, the dry run and the pass reported 0 payloads, and the pass expired live events that had overtaken a backlog. Their bytes stayed on disk.

**Cause.** [An earlier fix](later-block-postponed-an-expiry.md) added those records to the expiry set. The rewrite, which also counts, still stopped at the first later block.

**Fix.** The rewrite moves each expired hot block, by the same list as the decision.

**Cost.** Such blocks form extents of their own.

**Test.** `pass_counts_and_removes_the_live_payloads_that_overtook_a_backlog`.
