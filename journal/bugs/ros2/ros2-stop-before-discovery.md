# A stop of the ROS 2 node hid a publisher that it had not discovered

**Found by.** An independent test of the clients and connectors, by a model.

**Symptom.** A new publisher's messages from just before a restart of the node were missing in a covered span. In another run, a discovery took 3.1 s, and its span started too late.

**Cause.** The span of a restart starts at the end of the input, but a discovery takes seconds. Its bound of 3 s was also the interval of Fast DDS's announcements, without a margin.

**Fix.** At a signal, the node ends its input and then records for the duration of a discovery, whose bound is now 4 s. Declaring the last seconds at every stop
was rejected: a loss clears the zone and the pose, so every robot that is switched off would be `unlocated`.

**Regression.** A test of that fix, by a model, stopped the agent 0.7 s after the node's signal. A listed publisher's missed messages were declared only after that,
so their span was covered, and the node waited 30 s more for the agent. The node now declares every pending loss before `close_input`, and its last `drain_timeout` is 3 s.
`test_stop_declares_a_listed_publisher_before_the_agent_stops` shows it. A publisher that is listed only after the signal still needs a running agent.

**Cost.** A stop takes 4 s. The spans of a discovery start 1 s earlier.

**Still open.** A crash, also during those 4 s, is declared only from the node's last request. The agent would need to know the bound, which takes a new field of the protocol.
`TopicRecorder.close` does not wait either.

**Test.** `test_stop_awaits_the_discovery_of_a_publisher` and, expected to fail, `test_known_issue_crash_hides_an_undiscovered_publisher`.
