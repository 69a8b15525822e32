# A search does not name a retired robot whose later events expired

**Found by.** Extended seed 30287 of the deterministic simulation, at 6cda8ec8.

**Symptom.** After retention, a search lacked an event and did not name its robot.

**Cause.** Not traced. The robot had booted from an old image, and recorded that event 2 s after its retirement and before
the cutoff.

**Fix.** Not attempted.

**Test.** None, because a seed changes with the product.
