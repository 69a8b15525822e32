# The agent stops before the ROS 2 node

**Found by.** An independent test of the fixes of the clients, by a model.

**Symptom.** The agent got SIGTERM 20 ms before the node. A listed publisher's missed messages were in a covered span, and the node exited 1 after 60 s.

**Cause.** The node declares them only after the agent's clean end.

**Fix.** None. The manual gives the order in which to stop the two.

**Test.** None.
