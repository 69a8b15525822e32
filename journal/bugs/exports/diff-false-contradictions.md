# `diff` called honest bundles contradictory

**Found by** independent tests of the read path and of proofs, by models.

**Symptom.** `diff` said `unexplained` and exited 1 if an open window was exported before and after a robot came to the site, or
if a retired robot's backlog arrived between two exports.

**Cause.** It took every bundle to make a claim about every event of its window. But a bundle cannot know a later placement, and
names no missing span outside a robot's time of service unless it holds entries from there.

**Fix.** Such events have the reasons `after_export` and `out_of_service`. A bundle that leaves out a robot which was enrolled
before its export is still a contradiction. It costs nothing.

**Test.** `investigation::diff::explains_events_of_a_later_enrolment_and_after_a_retirement`.
