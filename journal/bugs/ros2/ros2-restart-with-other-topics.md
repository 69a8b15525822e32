# A restart of the ROS 2 node with other topics was covered

Found by an independent test of the clients and connectors, by a model.

## How it showed

The node was restarted with one more topic. The downtime had none of 60 messages and was covered.

## Cause

The input's name was the list of topics.

## Fix

Each topic is an input. The node sends a request twice a second, after it has emptied its queues, so that the span of a
crash begins at its last sign of life.

## Test

`test_restart_with_another_topic_is_declared`. `test_stall_before_a_crash_is_declared` checks the agent's part, which
was fixed earlier.
