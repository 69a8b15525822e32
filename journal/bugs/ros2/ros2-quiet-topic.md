# A quiet topic's message made the node's whole uptime incomplete

Found by an independent test of the connectors' fixes, by a model.

## How it showed

The node started after a topic's first message. The next one, however late, turned all the time since into `overflow`.

## Cause

A first number above 1 was declared from the publisher's discovery.

## Fix

A reliable publisher loses a message only by replacing it before its retransmission, so only the last 3 s are declared.
For a best-effort one the whole time still is, because nothing shows when the earlier numbers were sent.

## Test

`test_late_first_message_of_a_reliable_publisher_declares_a_short_span`.
