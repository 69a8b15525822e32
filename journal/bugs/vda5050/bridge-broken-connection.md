# The bridge was covered across a vehicle's broken connection

Found by an independent test of the clients and connectors, by a model.

## How it showed

A driving vehicle lost its link, and the broker published its last will. Its states, with an emergency stop, were lost,
and no span was incomplete.

## Cause

Every `connectionState` but `ONLINE` counted as offline. By VDA 5050 (4.1), a disconnected vehicle continues its order.

## Fix

Only `OFFLINE` and `HIBERNATING` end the expectation of states. A last will, also a retained one, makes the bridge
incomplete from the vehicle's last state to its next.

## Cost

A vehicle that is switched off without `OFFLINE` keeps the bridge incomplete until it returns, or an operator publishes
`OFFLINE` for it. Nothing tells it from one that drives on.

## Test

`reports_a_broken_connection_as_a_loss_unlike_an_announced_end` and
`test_bridge_is_incomplete_while_a_vehicles_connection_is_broken`.
