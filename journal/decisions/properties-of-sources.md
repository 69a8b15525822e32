# Seeded properties of sources

**Problem.** The tests of [watermarks](source-watermarks-on-the-robot.md) were directed, and read the chain with a reader of their own. Nothing in CI compared the evaluator's answers
with what producers had recorded, under combined faults.

## Design

`crates/robot/agent/tests/properties` runs one robot for 59 virtual seconds. [Testing](../../docs/testing.md#properties-of-sources) lists its faults and checks.

| Question | Options | Choice |
|---|---|---|
| Where? | In the simulation of whole clusters; or beside the agent, with the robot library's fake cluster | Beside the agent. A prefix is evaluated about 1,000 times in a run, which queries through nodes could not do. The nodes' narrowing of a window is therefore not covered |
| The agent's threads and system calls | Make `Session` and `StreamMonitor` generic; or mirror them | Mirror them, and move `ArrivalLog` into a module without I/O. A change of their order of steps must be repeated in `agent.rs` |
| How is a whole agent paused on one runtime? | A gate before each task; a second runtime; let the producers' clock run ahead | The last. The producers are synchronous, and the runtime's clock then jumps |
| Which prefixes? | The uploaded segments; the spool's | Both. The uplink drops inner seals when it merges, so the spool is read every 2 s. The order of the upload also has holes |
| Zero tolerance | True time alone | Also the robot's own clock. Anchors are uncertain by 3 ms, which hid the planted error of 1 ms in true time |

## Finds

The first 100 seeds had 40 failures. No seed had an interval without its stamp. After the fixes, seeds 0 to 2,399 passed both tests, with two excuses that [are now gone](losses-across-freezes-and-reboots.md).

| Find | Kind | Fix |
|---|---|---|
| Live segments overtook the segment with `cbb.sources`. The boot then looked like one without watermarks, and was covered up to each entry | Finality, in about a quarter of the seeds | The live lane sends that segment first. Keeping it live for ever would have blocked rebatching while offline |
| A loss in a run without an anchor was carried back from the run's earliest possible start, into covered time. The floor used only the last watermark | Finality | The floor is the last watermark that precedes the loss |
| The same after a reboot, where no watermark is comparable | Finality | Each loss states its boot count. The existing count was not safe for that, because a lost `clock.toml` or a skipped boot resets it |
| The agent bound its socket before its boot was durable. If it then failed or was killed, the lines in the socket were lost in a covered downtime | Soundness | It opens the spool first, and waits for earlier sessions from the bind. A marker file would have cost two more syncs at each start |
| One write after a stall filled a small spool. The head's journal is removed only after the next write, which found no space, so the robot refused every event until its restart | Liveness | A spool without an unsaved entry always has space for a watermark |
| At a stop, a failed write made the library report its unanswered events as dropped, although the agent still recorded them | Finality, 3 of 2,400 seeds | The library waits for the end of the stream. The first guess was that the watermark had passed unanswered lines; the agent now holds it until it has responded, which fixed none of the three |

## Not fixed

The checks excuse these cases, besides events of a source from before the robot can know the source, and those whose call has failed or never returned.

- While a chain has a hole, the end of that span can move by a fraction of a millisecond as anchors arrive. A first segment that is lost with its connection can still be overtaken. Only prefixes without a hole count as final.
- A stream whose first line arrives in parts gets the name of its process, and so does not stand for a required source. No stream is required in the runs.
- A dead relay or required source stays lost while its forked child holds the socket, also after its replacement has started. The runs end such children with the faults.

## Planted defects

| Defect | Seeds of CI's 40 that report it |
|---|---|
| The watermark does not wait for the previous run's sessions | 9, soundness |
| A timeout's span starts before the signed watermark | 17, finality |
| A producer advances every 1.5 s | 31, liveness |
| `delay` is 1 ms too short | 32, interval |
| A line without a stamp is dated at its sample | 4, interval |

Removing the new boot count was reported by none of the 40, so it has a directed test.

## Real input

`cbb robot replay` embedded the robot, so its agent could not restart without it. It now has `--socket`. The test takes each message's time from the replay's debug log. In one run, a kill and a stop lost 155 of
16,806 messages, all in named spans, and 13,548 messages were at covered instants.
