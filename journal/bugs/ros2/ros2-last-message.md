# The ROS 2 node can lose a publisher's last message in a covered span

**Found by.** An independent test of the clients and connectors, by a model.

**Symptom.** A latched publisher sent a map of 4 MB and ended at once. The window was covered, and the old map stayed in force.

**Cause.** The publisher ended before it had sent every fragment. Only a later sequence number reveals a loss, and rclpy shows neither a
partial message nor a publisher's last number.

**Fix.** None. Declaring each publisher's end from its last message was tried, for at most the 30 s in which a killed one leaves the graph. The clean
exit of a quiet map server then made 30 s incomplete and left its map unconfirmed, although nothing was lost. A publisher can call
`wait_for_all_acked` before it ends, or be a `RecordingPublisher`.

**Test.** `test_known_issue_last_message_of_an_ended_publisher_is_lost` is expected to fail.
