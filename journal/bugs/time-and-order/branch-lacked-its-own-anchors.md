# An entry of a fork was read with the anchors of another branch

**Found by** the deterministic simulation's comparison of routes, in a directed run with forks, while tracing K117.

**Symptom.** An event of a forked robot had a wider interval through one route than through another. Each interval contained the true time. A wider one can put an event into a window,
so a count and a search can differ, as in extended seed 96 of f3a6b9d7. That seed was not replayed.

**Cause.** The index returned the two nearest anchors on each side of an entry by sequence, from any branch. An idle branch has an anchor in every third entry, so all four could be of that branch.
An entry of the other branch then had its own anchors only if the route happened to load them for another reason.

**Fix.** In a stream with several branches, the index also searches each hash-linked range for its own anchors, and returns the entries that link them.

The first version searched one stored branch, and a directed run still showed K117. Live entries that overtake a backlog are stored after the old branch's end, and the backlog under a new
branch number. A boot that started offline has its first anchor among those live entries. So the search follows adjacent ranges across branch numbers.

**Cost.** One more search for each such range that a request touches, and a hold keeps the headers up to those anchors. A stream without a fork is unaffected.

**Still open.** A search of an area takes an event's neighbouring poses by sequence, from any branch. `known_issue_search_of_an_area_locates_an_event_by_the_poses_of_its_own_branch` counts 2 of 20 events.
Seed 96 searched a zone, so it can have had either cause.

**Test.** `routes_agree_on_a_busy_branch_beside_an_idle_one` failed without the fix. `routes_agree_on_a_branch_that_started_offline` failed with its first version, with a count of 14 and a search of 43 events.
