# A redelivered zone replaced a newer one

**Found by.** An independent test of the clients on real processes, by a model.

**Symptom.** A relay recorded a `redelivered` message that named `aisle` while the robot was in `dock`. The robot was `elsewhere` and final at its collision.

**Cause.** The order of updates took the arrival of a redelivered event for its time.

**Fix.** Such an event has no lower bound in that order. Beside a zone of another source it leaves the robot without a zone, and beside a pose of another source an overflow follows it. The first location of a run, such as a latched message, still counts.
A second test found that the first version compared the poses of different vehicles, which gave a healthy robot an overflow, and missed another connection's pose. Only the robot's own poses are compared now, also by their connections.

**Test.** `redelivered_location_does_not_replace_that_of_another_source`, `redelivered_pose_is_outdated_only_beside_another_source_of_the_same_machine` and `redelivered_zone_does_not_replace_that_of_another_source_after_a_restart`.
