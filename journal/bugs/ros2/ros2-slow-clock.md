# A ROS 2 message from a slightly slow clock was dated early

**Found by.** An independent test of the clients and connectors, by a model.

**Symptom.** With a publisher's clock 0.45 s behind, its first message was dated before it happened, and its window was
covered and empty. The fix in [ros2-delayed-message.md](ros2-delayed-message.md) had caused this.

**Cause.** The node subtracted a transit time below 0.5 s without a declaration, although it can be an offset of the
publisher's clock.

**Fix.** A message keeps its arrival time unless its delay is declared. The publisher's clock still starts incomplete spans.
So that transit and queue do not each use the tolerance, a transit above 0.1 s is declared if the two exceed 0.5 s together.

**Test.** `test_publishers_clock_dates_a_message_only_in_a_declared_span`.
