# A capture did not reach a robot without saved entries in its window

**Found by.** A test of the upgrade, in which an earlier agent should have failed on a capture, and never received one.

**Symptom.** `cbb capture` said "Asked 1 robot", and that robot, which was offline during the window, uploaded no payload when it connected. Its payloads then aged out.

**Cause.** The planner stopped waiting once it had the replies that it needed, which is at once if no deferred entry of the window is saved yet. It relied on the requests being queued.
But dropping a call of the query class cancels its handler, so the replicas never stored the request. The other calls that are dropped on purpose have the control class, which is not cancelled.

**Fix.** A task awaits the remaining calls.

**Test.** `capture_reaches_a_robot_that_has_uploaded_no_entry_of_the_window`.
