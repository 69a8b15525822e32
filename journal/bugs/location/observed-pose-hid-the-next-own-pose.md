# An observed pose hid a robot's own next pose

**Found by** an independent test of the clients, by a model.

**Symptom.** The line between two poses of a robot crossed the area. Between the window and the second pose, the robot had recorded another vehicle's pose. It was `elsewhere` and final, without a warning.

**Cause.** The index and the evaluator took the first pose after the window for the robot's own, and looked for subjects only before and in the window.

**Fix.** Seals do not stand for a robot with poses whose next block with a pose has a subject. If the next pose is a vehicle's, the evaluator reads the following 1,024 entries, and then searches past up to 32 more. The verifier's rules are unchanged.

**Cost.** Such a robot is read in full, in up to 34 more rounds. Beyond those limits it is `elsewhere`, and not final.

**Test.** `next_pose_counts_behind_an_observed_pose_and_is_unknown_in_a_bundle_without_an_area`.
