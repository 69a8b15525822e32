# A restarted agent did not know an idle input

Found by an independent test of the clients and connectors, by a model.

## How it showed

The agent restarted while a topic was quiet, and the ROS 2 node was killed later. Later windows were covered without
their messages.

## Cause

The client reconnected only for its next request.

## Fix

A client with an input watches its connection, and reopens the input at once.

## Cost

Such a client keeps a thread that wakes every 20 ms.

## Test

`reopens_an_idle_input_when_the_agent_restarts`.
