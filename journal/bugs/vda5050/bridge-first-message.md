# The delay of a topic's first message was covered

**Found by.** An independent test of the connectors, by a model.

**Symptom.** A first instant action that was 6 s late was dated by its arrival, in a covered span.

**Cause.** A message was compared only with earlier ones of its own topic.

**Fix.** The first one is compared with its sender's other topic, and with its own topic's messages of the next minute. It inherits no
reading, because a sender can stamp each topic at another stage. A difference of over 30 s counts as one of the clocks.

**Cost.** A smaller offset between two topics, or an early step of a clock forwards, makes that many seconds incomplete, once. A message
with neither reference stays unchecked: a punctual one from a slow clock has [the same bytes](bridge-clock-step.md).

**Test.** `checks_the_first_message_of_a_topic_against_its_senders_other_messages`.

[Watermarks and the cluster's time](../../decisions/bridge-watermarks.md) have since replaced this comparison of timestamps, and its tests.
