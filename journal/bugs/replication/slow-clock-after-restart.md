# A restarted node with a slow clock covered earlier windows

**Found by.** An independent test of the operator's tools, by a model

**Symptom.** One replica was dead, one lagged, and the third started with an empty disk and a slow clock. It called a robot
covered across a saved `overflow`.

**Cause.** [The time since which its replies are complete](coverage-beside-a-restarted-replica.md) came from the machine's
clock while no two clocks agreed.

**Fix.** That time needs the confirmed upper bound. Without one, the robot is `replicas_unavailable`.

**Test.** `node_with_an_unconfirmed_clock_vouches_for_no_window_before_its_start`.
