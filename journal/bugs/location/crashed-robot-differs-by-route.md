# A crashed robot's location differs by route

**Found by.** An independent test of the fixes, by a model.

**Symptom.** A query called a robot that reports only poses `elsewhere`, and its bundle `unlocated`; archiving could also
change the verdict.

**Cause.** The window's first block began with the boot after the crash. Its `cbb.recovery` made the index's absence only
inconclusive, and any pose in the last seal's box then excluded the robot, even one from after the window. A bundle has entries
instead, and block boundaries differ between replicas and tiers.

**Fix.** A recovery in the window's blocks unlinks the previous pose, as one before them does, so the entries are read.

**Test.** `index_excludes_a_restarted_robot_only_if_its_entries_do`. On a real cluster, 64 of 120 windows in the 4 s after a
restart differed by route before the fix, and none after it.
