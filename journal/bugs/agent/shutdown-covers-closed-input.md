# A stopping agent covered the time in which it no longer listened

Found by an independent test of the robot's libraries, by a model.

## How it showed

The agent was restarted while the cluster was unreachable. A window in its drain was covered, with 0 of 59 events.

## Cause

It closed its inputs first, and then sealed heartbeats while it waited for its last anchor.

## Fix

The shutdown has two parts. Inputs are served during the first, and closed just before the shutdown entry. Connections
in the accept queue are served too.

## Cost

None measured.

## Test

`serves_its_socket_while_a_shutdown_waits_for_the_cluster`.
