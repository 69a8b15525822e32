# The ROS 2 node recorded nothing, and was covered

Found by an independent test of the clients and connectors, by a model.

## How it showed

With `ROS_DISCOVERY_SERVER`, or with `use_sim_time` and no `/clock`, the node never subscribed.

## Cause

A discovery server tells an ordinary client only of topics on which it has an endpoint. The node's timer used the ROS
clock.

## Fix

The command makes itself a super client, and `TopicRecorder` refuses an ordinary client. The timer is steady. A client
that is configured only in an XML profile is not recognized.

## Cost

The server sends the node the whole graph.

## Test

`test_recorder_node_records_through_a_discovery_server`, `test_discovery_client_is_refused` and
`test_recorder_node_ignores_simulated_time`.
