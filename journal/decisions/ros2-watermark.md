# The ROS 2 node as a source with a watermark

**Problem.** The node's topics were inputs whose watermark was 0.5 s behind its last request, but the node learns of a missed message seconds later. So a crash hid a publisher that
it had not discovered, and every declared start retracted final coverage. It dated a message at its receipt unless the wait exceeded 0.5 s, and took a steady wait for a clock's offset.
This entry replaces the fixes in [ros2-delayed-message.md](../bugs/ros2/ros2-delayed-message.md), [ros2-last-message.md](../bugs/ros2/ros2-last-message.md), [ros2-stop-before-discovery.md](../bugs/ros2/ros2-stop-before-discovery.md), `ros2-restart-*.md` and [agent-stopped-before-ros2-node.md](../bugs/ros2/agent-stopped-before-ros2-node.md).

## The watermark

The node is one relay. Its watermark is the start of its last poll of the graph less 3.6 s, and waits for each check that can still declare a loss: a new publisher's first message,
a match without a listed publisher, a latched message without its node's name, and the last message of a periodic topic. The agent declares everything after the watermark, so the
node's own steps for a stop, `open_inputs` and `declare_pending_losses`, are gone.

| Question | Options | Choice |
|---|---|---|
| The bound of a discovery | 4 s, as before; less | 3.6 s. A parked robot signs one watermark a second, so 4 s would exceed the limit of 5 s. The longest discovery that was ever seen took 3.1 s. This margin is 0.4 s smaller than before |
| A clean stop | Close the relay, and declare the downtime at the next start; leave it open | It stays open. The first covers a restart and then retracts it. Retiring the node now takes `remove-source` |
| The source's name | One input for each topic; a digest of the topics; a fixed name | `ros2`, and `ros2-2` for a second node, reserved by an abstract socket. With a digest, each change of the topics leaves a source missing for ever. With one name, the agent takes the survivor for the crashed node's replacement |
| A publisher's end | Ignore it; declare it from its last message; declare the last 3.6 s | The last. The second retracts up to 30 s without any evidence of a loss. It also ended the confirmation of the whole topic, so a respawned node's value stayed unknown; now only that publisher's entries are outdated |
| A second node with the name of a latched publisher | Wait 30 s to see whether the first leaves the graph, and then retract; be incomplete meanwhile; ask it | A temporary subscription asks. Only a running publisher delivers its message again, and the watermark waits for that. The check after 30 s remains for a paused one |
| Which topics are periodic | Learn it; let the operator name them | Named. `/cmd_vel` looks periodic until the robot stops, and each stop would be a loss |

## What still retracts coverage

On a sporadic topic, a silent publisher and one whose message was dropped give the node the same packets. A later sequence number, a late message or a publisher that returns to the graph then
makes covered time `overflow`. The commonest case is a best-effort publisher that published before the node's start: its next message has the number 2. Counting message 1 as part of the declared start
would make coverage final, but would keep a lost collision covered after the node had seen the gap. A true answer matters more, so the retraction stays, and the answer names the sporadic topics.

A publisher of a `RecordingPublisher` is not exempt from the declared end. Its recorder can be another robot's, and the graph does not pair it with its token topic.

## Times

An event's bounds run from the source timestamp to the receipt. The estimate of a clock's offset and three thresholds are deleted. At first, a host whose clock was over 0.5 s behind made its robot
incomplete until the operator named the topic as unsynchronized; [relay-clock-error.md](relay-clock-error.md) replaced that. Both timestamps are on the wall clock, which robots step at boot, so `WallClockHistory` converts them with the offsets of each poll.

A latched message from before the node's start has no good time:

| Option | Result |
|---|---|
| Date it at its receipt, as before | A false interval |
| State its timestamp | A late event, whose loss retracts all coverage since the morning's map |
| Record it under another type, as the bridge does | The topic's next message would not replace it, and exports would lack `/map` |
| Mark it as redelivered | Chosen. It has the greatest `delay` and no declaration, which both verifiers already list without a lower bound |

A reader bounds such an entry by the boot's last loss if that names a source, which after a restart would be false. The robot therefore first declares a loss of one instant without a name.
A new rule for readers would avoid that overflow, but needs both verifiers to change. Repetitions after a refusal or a crash are redeliveries too. They stated their age before, which
contradicted the watermark of a `RecordingPublisher`.

The node no longer repeats schemas, because the library and the agent keep them for the session.

## Measurements

The time from a window's end to its first covered answer, in the dev profile, on 32 cores with a load average of 75 to 89. Each run has about 76 windows, and all were covered.

| Robot | Before, 2 runs: median | Maximum | After, 3 runs: median | Maximum | Node CPU before | After |
|---|---|---|---|---|---|---|
| One latched topic | 1.28-1.50 s | 1.95 s | 4.28-4.35 s | 4.82 s | 18-21 ms/s | 18-21 ms/s |
| Also up to 200 messages/s | 0.98-1.03 s | 1.40 s | 4.03-4.14 s | 4.39 s | 139-183 ms/s | 158-197 ms/s |

By the timeouts, a new publisher that stays silent adds up to 1.5 s, and a latched one up to 3.6 s. That was not measured.

`test_no_declaration_retracts_coverage` compares all answers during starts, ends, a stall, a stop and a crash. It fails on the earlier node, and if the watermark ignores the pending checks.

A model that wrote none of this port checked it on real processes; [relay-clock-error.md](relay-clock-error.md) has the results.
