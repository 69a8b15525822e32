# An omitted payload was exported as a ROS 2 message

Found by an independent test of the clients and connectors, by a model.

## How it showed

A latched map of 9 MB is recorded without its payload. `rosbags` raised on that message of the MCAP export.

## Cause

The export wrote any payload under its topic's definition.

## Fix

No CDR message is empty, so an empty payload is wrapped like one without a definition.

## Test

`test_mcap_wraps_a_ros2_message_whose_payload_was_omitted`.
