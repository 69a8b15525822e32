# A ROS 2 reaction cited a message that it never received

Found by an independent test of the clients and connectors, by a model.

## How it showed

Two robots published an equal payload on one topic in the same cycle. Up to 272 of 500 reactions had a `resolved`
citation of the robot whose messages the subscriber never got.

## Cause

An announcement did not name its publisher, and the first match was taken.

## Fix

An announcement has its publisher's identifier, which must be that of the message. For an announcement of b6ae856, the
topic's only publisher in the announcing process stands in. Where a message has no identifier that the graph knows
(Jazzy's rclpy, Cyclone DDS), only a topic's single publisher is certain.

## Cost

On those, a topic with several publishers gives no citations.

## Test

`test_only_an_announcement_of_the_same_publisher_is_cited`.
