# A capture skipped a robot that had just gone offline

**Found by.** An independent test of the clients on real processes.

**Symptom.** A cart lost its link, entered the zone and recorded frames. `cbb capture` ran 4 s later, did not ask it, and exited 0. The frames expired. A suspended robot outside the area was not asked either.

**Cause.** A missing span counts only once it is 10 s old, so that a capture of the present does not make a whole site upload. Nothing waited for those 10 s. And only robots with a saved deferred event were awaited.

**Fix.** The window stays open while a robot with a missing span is not asked yet. Every asked robot that can upload more events is awaited, and suspended robots are asked.

**Cost.** A capture exits 3 while any robot that can have been in the area is offline, as a query is incomplete then.

**Test.** `capture_asks_and_awaits_a_robot_that_has_just_gone_offline` and `capture_asks_a_suspended_robot`.
