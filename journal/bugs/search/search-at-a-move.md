# A search listed an event that its query did not

**Found by.** Extended seed 50184 of the deterministic simulation, at 037be68a.

**Symptom.** A count exceeded its query by one event, whose interval contained the start of the window.

**Cause.** A search tested the window and the time in the site separately, and a query tests their intersection. The robot was not in the site at that start.

**Fix.** The search tests the intersection.

**Test.** Only that seed.
