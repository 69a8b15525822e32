# The relays tolerate a clock error of 2 s

**Problem.** After the port to source timestamps, a sender whose clock was over 0.5 s behind kept its robot incomplete for ever, in the bridge and in the ROS 2 node.
The fleet's clocks are wrong by up to 2 s, and the last release covered any constant offset. An entry can state a delay of only 0.51 s in a covered span.

| Option | Result |
|---|---|
| Tolerate nothing by default | Every interval contains its timestamp, but one ordinary vehicle makes the whole bridge incomplete |
| Learn each sender's offset | Rejected in [bridge-watermarks.md](bridge-watermarks.md): a lasting delay of any length is covered |
| One bound, `--max-clock-error`, of 2 s | Chosen. It needs no state, and `max_transit_ms` states the price: 4.5 s for ROS 2, and 5.5 s for the bridge, whose timestamps can be whole seconds |

The bridge's first tolerance used the start of the interval as the vehicle's watermark. If that state had waited for 2 s, a lost successor was older than the watermark, and its time stayed covered.
The watermark and each declared span now start at the timestamp, so a clock that is 2 s behind is covered 2 s later.

A ROS 2 publisher on the node's host has the node's clock, and keeps exact timestamps. Fast DDS names the host in the first four bytes of a GUID; with another middleware, every publisher is taken for a remote one.
A stopped process stamps its receipts late, so a pause of the node would pass for a clock error. The node therefore dates a remote message from the start of its own last stall.
A relay states `max_transit_ms` when it registers, before it knows its publishers. So `explain` allows for 4.5 s even on a robot with one computer, unless the option is 0. The option replaces `--unsynchronized-topic`.

A clock that is ahead by more than the bound loses no message, so it causes no span that could name it. The bridge logs it and withdraws `max_transit_ms`. The ROS 2 node does neither.

## The independent check

A model that wrote none of the port checked both relays on real processes, at a load average of about 110 on 32 cores. It also wrote the tolerance above, so the check of that part is not independent.
Nine runs logged each message, and compared it with about 1,600 answers. Each run paused one of the relay, the agent and the broker for 0.3 to 13 s, and then stopped and killed it. The bridge's runs also dropped a vehicle's states for 5 s.
Another host was imitated by shifting the source timestamps.

| Senders | Messages missing at a covered instant | Intervals without their instant | Retractions | Time until covered: median, maximum |
|---|---|---|---|---|
| ROS 2, same host, 2 runs | 0 | 0 of 1,175 | None | 4.3 s, 4.8 s |
| ROS 2, clock 1.9 s behind, 2 runs | 0 | 8 of 1,142, late by at most 0.21 s | One of 0.5 s, in a pause of 9 s | 4.2 s, 4.7 s |
| Bridge, clock correct or 1.9 s ahead, 3 runs | 0 | 0 of 566 | None | 1.1 s, 1.7 s |
| Bridge, clock 1.9 s behind, 2 runs | 0 | 4 of 605, late by at most 1.5 s, all in an incomplete span | Three of about 0.2 s, at restarts | 2.9 s, 3.5 s |

The late intervals are within `max_transit_ms`. The times of the retractions match skipped numbers on a sporadic topic, which the fault model allows; they were not traced further.
A cleanly stopped node exited after 4.4 s, was covered up to the signal, and was incomplete from 0.1 s after it until `remove-source`. Nothing told the operator so, and the node now logs it.

The same model compared the replaced tests with the earlier ones. The congestion test passed without any drop, and whenever the pause alone was incomplete. It now requires a drop, and that each `headerId` is recorded or named as dropped.
The restart tests no longer checked the exit status, and no test sent a series of late ROS 2 messages. Both are restored. The stop tests of the ROS 2 node were as strict as before.
