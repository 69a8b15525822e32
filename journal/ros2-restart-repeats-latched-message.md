# A restart of the ROS 2 node recorded an old latched message as a new event

**Found by.** An independent test of the clients and connectors, by a model.

**Symptom.** One emergency stop was listed at 0 s, and again at 8.9 s in a covered span.

**Cause.** A latched message from before the node's start is dated at its arrival, which follows the span of the restart.

**Fix.** `open_input` says whether the input was open before. If so, such a message ends a short incomplete span, and is
confirmed 2 s later. Stating its age
was rejected: a map from the morning would make the whole day incomplete. A first start declares nothing, because an overflow
makes other producers' retained values unknown.

At a clean stop, the node now stores each durable message's publisher and source timestamp under `ROS_HOME`. The next run only confirms
such a message, and deletes its file. A file that outlasted a crash could confirm a later entry of a node with the same name, so the message is still repeated
after a crash, as is a history of several messages.

**Test.** `test_restarted_node_records_only_a_new_latched_message`, `test_latched_message_is_repeated_only_in_an_incomplete_span`, which now
deletes those files, and `test_known_issue_crashed_node_repeats_a_latched_message`.
