# A paused ROS 2 node blocks a KEEP_ALL publisher

Found by an independent test of the clients and connectors, by a model.

## How it showed

While the node's process was stopped, a reliable `KEEP_ALL` publisher blocked and raised after about 5,000 messages.

## Cause

Such a publisher keeps each message until every reliable subscription has acknowledged it, and a stopped process
acknowledges nothing.

## Fix

None. Only a best-effort subscription cannot block, and Fast DDS 3.2 reports every publisher's history as `UNKNOWN`, so
the node cannot use one for these publishers alone. For all publishers it would lose latched history, and a topic's last
message without a trace, which is worse. A choice by rate does not help, because the rate can rise during the pause.

A shorter lease was tried, through a Fast DDS profile, in one run each:

| Pause | Lease of 20 s | Lease of 2 s |
|---|---|---|
| 12 s, at about 830 messages/s | 46 calls failed; 5,000 messages recorded | No call failed; none of 9,928 recorded |
| 12 s, at about 4,600 messages/s | Not run | 4 calls failed; none recorded |
| 6 s, with one message | Recorded | Lost, and declared |

It is not the default: it still blocks a fast publisher, and loses an emergency stop that the long lease recovers.

A node that is merely slow blocks nobody: the middleware's threads acknowledge, and its queue displaces old messages.

## Test

`test_known_issue_paused_recorder_blocks_keep_all_publisher` is expected to fail.
