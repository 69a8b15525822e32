# An erasure missed the uploads that no query expects

**Found by** independent tests on real processes.

**Symptom.** `cbb erase` exited 0 without a pending robot. A retired robot, or the old directory of a replaced or wiped one, then uploaded events of the window, which were served for good.

**Cause.** An erasure waited only for the robots that its query called incomplete or suspended.

**Fix.** It also waits for the unsaved entries of a robot that was retired before the end of the window, and of each chain that has a successor.
The leader watches every robot with such entries.

**Cost.** Each erasure keeps a pending range for each of those chains, and the leader keeps polling their replicas.

**Test.** `applies_to_the_later_upload_of_a_retired_robot` and `applies_to_the_later_upload_of_a_replaced_directory`.
