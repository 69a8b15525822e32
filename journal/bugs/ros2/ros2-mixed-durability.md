# A volatile publisher ended the retention of a latched topic

Found by an independent test of the clients and connectors, by a model.

## How it showed

After a volatile publisher had joined, the limit 2.0 stayed in force although 0.3 had replaced it.

## Cause

The topic had one subscription, with the weakest quality of service, which decided `retained` for all messages.

## Fix

The node has one subscription for each durability and reliability that is offered, and discards the copies. A message is
retained if its publisher is latched.

## Cost

On a topic with mixed offers, a publisher sends the node up to four copies.

## Test

`test_latched_publisher_stays_retained_beside_a_volatile_one`.
