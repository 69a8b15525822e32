# A short-lived publisher's message was lost silently

Found by an independent test of the connectors' fixes, by a model.

## How it showed

The node was paused for 1.5 s, in which a publisher started, sent an emergency stop and ended. The robot was covered.

## Cause

The node knew publishers only from polls of the graph.

## Fix

It also counts the middleware's match events, and declares a publisher that matched and left between two of them.

## Cost

One publisher that starts as another ends looks the same.

## Test

`test_publisher_that_ends_between_two_polls_is_declared`.
