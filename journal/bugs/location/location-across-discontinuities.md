# A pose stayed in force across a discontinuity

**Found by.** An independent test of the read path and of retention, by a model.

**Symptom.** A robot that collided at the dock was covered and `elsewhere`, also in verified bundles: after an overflow,
after retention deleted its last pose, after a return from another site, and with a second live chain. A pose 6,000 entries
old excluded it in an export or in the archive, but not in a hot query. A salvaged tail kept a robot selected for good.

**Cause.** The tracker was reset only by a hole among the loaded entries. The limits of 4,096 and 1,024 entries bounded the
reads, but the evaluation used whatever else was loaded. An earlier chain was put before a later one even if both ran.

**Fix.** Version 3 of the bundle. The evaluation applies both limits itself, and the planner reads at least what they admit,
and always the next pose. Overflows, moves and new chains end a pose; the index proves no absence across an overflow or a
tombstone. Concurrent chains are located separately. A version 2 bundle keeps its claims, but a robot that only the old rule
excludes is `unlocated` in both verifiers.

**Cost.** A robot is `unlocated` from an overflow to its next pose. A pose-only robot whose two blocks before the window
exceed 4,096 entries is read instead of being excluded by the index.

**Test.** `pose_excludes_a_robot_only_across_an_unbroken_chain`, `version_2_bundle_verifies_without_its_unproven_absences`,
and the vectors `discontinuities*`.
