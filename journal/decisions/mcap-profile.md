# Which profile an MCAP export has

## Problem

An export had the `ros2` profile only if one of its events was a ROS 2 message. `rosbags` refuses every other profile, so
a window of JSON events, or of a replayed ROS 1 recording, did not open. Whether a script worked depended on what the
robots had happened to send, and so did the encoding of a JSON event.

## Options

| Option | Result |
|---|---|
| Declare `ros2`, and leave the channels as they are | Not built. Both tools deserialize only CDR, so the file would at best list its topics |
| Wrap everything that is not ROS 2 in `std_msgs` | Opens, but two of the three real test recordings are ROS 1, and would have become arrays of bytes |
| Convert ROS 1 to CDR, and wrap the rest | Chosen |
| Keep the bytes in `mcap`, and add a format for ROS 2 | Breaks no program, but the format that a ROS user tries first would still fail |

The conversion changes bytes, and Foxglove cannot plot a field of wrapped JSON or Protobuf. So the earlier file remains
as `mcap-raw`. Each format now has one rule, and the search of the answer for a ROS 2 message is gone.

The converter builds the ROS 2 definition from the recorded one, and assumes no standard types. A message that does not
match its definition is wrapped, so no event is lost. An array of empty messages needs no input bytes, which is why the
output has a limit.

## Checks

- All 18,071 messages of the two ROS 1 recordings are byte for byte what `rosbags` converts them to.
- No package of rosbag2 was to be had. Its `SequentialReader` and MCAP storage plugin, version 0.32.0, were compiled from
  source and linked without the plugin loader. They read every message of nine exports: ROS 1, ROS 2, JSON and binary,
  mixed, redacted and empty. `rmw` accepts every topic name. `ros2 bag play` was not run.
