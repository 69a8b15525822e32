# A congested broker dropped messages in a covered span

A lead from an independent test of the clients and connectors, by a model.

## How it showed

The bridge was paused for 0.2 s during a burst of 8,000 messages and an instant action. Mosquitto dropped 4,300 and the
action. Without `headerId`s the bridge was covered. With them the declared span began 0.15 s after the burst had ended.

## Cause

The bridge ignored that the broker had dropped a probe's response. And a skip was declared from the arrival of the
previous message, which had waited in the queue while its successors were dropped.

## Fix

A missing response is declared from the last answered probe. A skip is declared from the last probe that was answered
before the previous message.

## What remains

If no probe reaches the broker while its queue is full, only the topic's next `headerId` reveals the loss. Until then the bridge has
received exactly what it would have if those messages had never been published. The same limit applies to QoS 1. Declaring every 1,000 messages between two probes would close the gap, but would leave a healthy site with
10,000 messages a second incomplete all the time. With `max_queued_messages 0`, none of six such bursts lost a message.

## Test

`test_bridge_is_covered_again_after_the_broker_dropped_responses` and
`reports_a_skip_from_before_the_previous_message_waited_in_a_queue`. What remains has
`test_answer_states_that_the_last_message_of_a_sporadic_topic_can_be_lost`.
