# A returned locator made its robot `elsewhere` for the time of its absence

**Found by.** An independent test of the clients on real processes, by a model.

**Symptom.** A locator that reports only poses was killed, the robot collided, and the locator returned outside the area. The collision's window changed from `unlocated` to `elsewhere`, and its export was empty and complete.

**Cause.** A pose [ends through a change of zone](location-outlived-its-source.md). After a change of zone, a reader places the robot on the line to its next pose, if that pose has the window's zone.

**Fix.** The agent remembers, also across restarts, that the path is interrupted. It first states the next pose in a heartbeat of the zone `cbb.unlocated`. A pose's source is also remembered across a change of zone now.
A second change of zone without a pose was rejected, because a reader need not load the entries between the window and the next pose. A new rule in the readers would need a new version of the bundle.

**Cost.** One entry and two seals for each return. What agents of 0.4.0 and 0.4.1 have recorded keeps the old answer.

**Test.** `only_the_first_pose_after_the_end_of_a_pose_follows_a_change_of_zone`, and `robot_is_unlocated_and_covered_on_every_route_after_its_locator_has_ended`.
