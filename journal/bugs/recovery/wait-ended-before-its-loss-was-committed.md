# A robot's wait for lost replicas ended before its loss was committed

**Found by** the deterministic simulation, as one half of K66.

**Symptom.** For up to a tenth of a second, events that only two lost replicas had were `backlog_pending`, although the robot would never upload them.

**Cause.** A node reported the `recorder_loss` finding, and then proposed the end of the robot's wait. A report returns once the finding is in two outboxes, which are drained
every 100 ms. So the end of the wait could commit first, and the other nodes saw neither the wait nor the loss.

**Fix.** The node commits the robot's pending findings before it proposes the end of the wait.

**Cost.** One more commit for a robot that has lost entries.

**Test.** `wait_of_a_returned_robot_ends_only_after_its_loss_is_committed`. Without the fix, 3 of its 8 seeds failed.
