# An entry of a fork was read with the anchors of another branch

**Found by** the deterministic simulation's comparison of routes, in a directed run with forks, while tracing K117.

**Symptom.** An event of a forked robot had a wider interval through one route than through another. Each interval contained the true time. A wider one can put an event into a window,
so a count and a search can differ, as in extended seed 96 of f3a6b9d7. That seed was not replayed, so it is an inference that it had this cause.

**Cause.** The index returned the two nearest anchors on each side of an entry by sequence, from any branch. An idle branch has an anchor in every third entry, so all four could be of that branch.
An entry of the other branch then had its own anchors only if the route happened to load them for another reason.

**Fix.** In a stream with several branches, the index also searches each hash-linked range for its own anchors, and returns the entries that link them.

**Cost.** One more search for each such range that a request touches, and a hold keeps the headers up to those anchors. A stream without a fork is unaffected.

**Test.** `routes_agree_on_a_busy_branch_beside_an_idle_one`, which failed without the fix.
