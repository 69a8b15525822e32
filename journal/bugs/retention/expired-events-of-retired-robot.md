# A search did not name a retired robot whose later events expired

**Found by.** Extended seed 30287 of the deterministic simulation, at 6cda8ec8.

**Symptom.** After retention, a search lacked an event and did not name its robot.

**Cause.** The robot had booted from an old image, and recorded that event 2 s after its retirement and before
the cutoff. Only a stored entry shows that a retired robot went on recording, and the index lookup read just the highest
sequence, which was on the old branch.

**Fix.** It reads the head of every branch. In a window that starts before the retirement, such a robot is named, but its span can still end there.

**Test.** `retired_robot_is_named_after_the_expiry_of_its_shorter_branch`.
