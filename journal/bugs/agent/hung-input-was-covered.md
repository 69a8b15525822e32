# A hung relay left the robot covered

Found by a model, while it fixed the ROS 2 node's other losses.

## How it showed

While the ROS 2 node's process was stopped, the agent's heartbeats covered the time. The span was declared only when the
node continued or its connection broke, so never if the power failed first.

## Cause

The agent knew an input only as a connection.

## Fix

`set_input_timeout` promises a request within an interval. After it, the robot is incomplete from the last request to
the next. Requests that wait for a stalled agent count as sent. The ROS 2 node sets 2.5 s.

## Cost

A new command, which an agent of an earlier release refuses, so the node then does not start. The timeout itself is
still covered until it has passed.

## Test

`test_stall_is_declared_while_it_lasts_also_after_a_restart_of_the_agent`.
