# A site's slots leaked through a node whose own claims had never waited

**Found by.** A test of the deterministic simulation, after unrelated changes had shifted its schedule.

**Symptom.** With all slots of a site taken and a slow arbiter, three further queries were admitted.

**Cause.** A node learned of a site's queue only when one of its own claims waited. A node whose claims had all come first kept the short hedge delay, and the second arbiter granted its next claims.

**Fix.** The reply to a lease's renewal says whether other claims are waiting.

**Cost.** None is known. A node that has had no query of the site for 10 s can still get a slot from the second arbiter.

**Test.** `slow_arbiter_of_an_overloaded_site_leaks_no_slot`.
