# A paused ROS 2 node misdated messages

Found by an independent test of the clients and connectors, by a model.

## How it showed

After a pause of 6 s, a message was dated 6 s late, and its window was empty and covered.

## Cause

The node's own stall detector counted from `received_timestamp`, which a paused process sets late, and ignored waits
below 2 s.

## Fix

Each message is recorded with its `age`, from its `source_timestamp`, and the queues of all topics are merged by that
time. The recorder dates it back or declares its span. The detector is gone.

The two timestamps can come from different hosts. So the part of their difference that is negative, or steady for 2 s,
counts as the offset of the publisher's clock. A rise above 0.5 s is declared, because a delay and a step of that clock
look the same.

## Cost

A publisher whose clock is over 0.5 s behind the node's makes the robot incomplete until its messages span 2 s. A delay
in the network that stays constant is taken for an offset.

## Test

`test_paused_recorder_node_misdates_no_message`, `test_queued_messages_are_dated_back_in_order` and
`test_offset_of_a_publishers_clock_is_no_delay`.
