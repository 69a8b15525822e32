# A new publisher's only message was lost silently

Found by an independent test of the clients and connectors, by a model.

## How it showed

A topic's first publisher sent one emergency stop. The brake received it, the record lacked it, and the robot was
covered.

## Cause

The node subscribed only once it saw a publisher, and only a later message could reveal the loss.

## Fix

The node subscribes as soon as any endpoint shows the type. A publisher's start is complete only on evidence: a first
message with the number 1, or a latched one from before the node's start. Otherwise it is declared, after 1.5 s of
silence at the latest. A publisher that leaves the graph and returns is declared too, and so is a pause of the node
above 2 s, in which a publisher can start and end unnoticed.

## Cost

The 4.5 s around the start of a volatile publisher that stays silent are incomplete. The middleware cannot tell that
from a lost message.

## Test

`test_missed_first_message_is_declared` and `test_first_message_to_an_existing_subscriber_is_recorded`.
