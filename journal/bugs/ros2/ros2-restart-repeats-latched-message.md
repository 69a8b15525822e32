# A restart of the ROS 2 node recorded an old latched message as a new event

**Found by.** An independent test of the clients and connectors, by a model.

**Symptom.** One emergency stop was listed at 0 s, and again at 8.9 s in a covered span.

**Cause.** A latched message from before the node's start is dated at its arrival, which follows the span of the restart.

**Fix.** `open_input` says whether the input was open before. If so, such a message ends a short incomplete span, and is
confirmed 2 s later. It is still listed twice, because the node cannot know what its previous run recorded. Stating its age
was rejected: a map from the morning would make the whole day incomplete. A first start declares nothing, because an overflow
makes other producers' retained values unknown.

809ca892 stored each durable message's publisher and timestamp in a file at a clean stop, and the next run only confirmed it. An independent
test of that change, by a model, restored the robot's directory from an earlier copy: the node then confirmed a replaced map in a covered span.
A latched pose was also not restated, which left a parked robot `unlocated`. Both are worse than a repetition in an incomplete span, so it was undone.

**Test.** `test_latched_message_is_repeated_only_in_an_incomplete_span`.
