# A tombstone had the anchor of another branch

**Found by** the deterministic simulation's comparison of routes, in extended seed 225 of 06095740.

**Symptom.** After retention, a count and a search of a forked robot had none of its 47 stored events in a window. The robot was named as `fork`. The query listed them only because it had read them for their clocks.

**Cause.** Retention deletes a wholly expired extent without reading it, and gave the tombstone the first and the last anchor at its sequences, from any branch. An anchor of the newer branch then seemed to prove
that all later entries of the older one were after the window.

**Fix.** The tombstone takes only anchors of its own branch.

**Cost.** None. A tombstone that an earlier release has written keeps the wrong anchor.

**Test.** `outer_anchors_are_of_the_requested_branch` tests the search of the index, and was not run without the fix. The seed failed without the fix and passes with it. Three explicit schedules of a cluster did not show the bug, and were dropped.
