# A trigger's case lacked its own match

**Found by.** An independent test of the clients on real processes.

**Symptom.** A robot recorded a pose, named another zone, and collided there without a pose. The case of a trigger with `--radius` was centred 200 m away, had no event, and was complete.

**Cause.** The centre came from `last_poses`, which keeps a pose after a later zone, or from any listed event of the robot. That included context, such as a retained event from before a move to another site.

**Fix.** The centre is a pose of the window or the last one before it, and no entry since then has another zone. Otherwise the case selects by zone. A robot that still has the zone with which it arrived from another site gives its case the whole site.

**Cost.** One more lookup for each match of a robot that has moved.

**Test.** `radius_ignores_a_pose_that_a_later_zone_has_ended` and `match_has_neither_the_pose_nor_the_zone_of_an_earlier_site`.
