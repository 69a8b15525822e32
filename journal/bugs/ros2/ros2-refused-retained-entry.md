# A refused schema or latched message stayed lost

Found by an independent test of the clients and connectors, by a model.

## How it showed

A full spool refused both. Long after the outage the replaced limit was in force, and a topic was exported without its
type.

## Cause

Each is recorded once, and nothing repeated it.

## Fix

The last entry of each type and source is recorded again every 2 s until it is accepted. The node does not wait for
tokens, so the agent's client notes the response to each last retained event. A new chain, or a new boot within 5 s of
an entry, also repeats it.

The first fix read the agent's count of refusals instead. A second independent test showed that another program's
invalid fields then repeated an accepted map without end.

## Cost

A restart of the agent can repeat a latched message once, needlessly. [ros2-repeated-latched-message.md](ros2-repeated-latched-message.md) narrows that.

## Test

`test_refused_latched_message_is_recorded_again` and `test_accepted_latched_message_is_recorded_once`.
