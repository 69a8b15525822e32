# A zone query failed if a robot elsewhere had restarted

**Found by** independent tests of the read path and of the robot's libraries, by a model.

**Symptom.** `cbb query --zone dock-7` exited 1 with "presence seals ... span a restart without its shutdown entry" when a
robot in another zone had shut down cleanly in or before the window. It took 1,000 events, from which the command evaluates
an answer itself; Python's `run_query` failed at any size. The HTTP route and exports were right.

**Cause.** `SectionEvaluator::finish` evaluated each robot twice: without its segments, and then with them. Seals that span a
restart are valid only with the shutdown entry, which is in a segment, so the first evaluation failed.

**Fix.** `DecodedRobot::decode_with_batches` evaluates a robot once, with all of its evidence. That costs nothing.

**Test.** `investigation::location::client_evaluates_zone_query_although_a_robot_elsewhere_restarted`, which fails on b6ae856
with the same message.
