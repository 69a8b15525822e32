# A message that waited in the broker was misdated

Found by an independent test of the connectors' fixes, by a model.

## How it showed

After 800 orders with QoS 1, an instant action was dated 4.4 s late, and its window was covered without it.

## Cause

The bridge subscribed with QoS 1. The broker held back what exceeded 20 unacknowledged messages, and the responses to
probes overtook them.

## Fix

It subscribes with QoS 0. Its session is clean, so acknowledgements repeated nothing.

## Cost

A congested broker may drop such messages sooner. That shows as a `headerId` skip or a silence.

## Test

`test_bridge_is_covered_again_after_the_broker_dropped_responses` checks the subscription.
