# Losses across a freeze and across a reboot

The [seeded properties](properties-of-sources.md) had two excuses. Both are removed.

## A source that is lost at a clean stop

**Problem.** A relay was missing when its agent stopped, and the machine rebooted later. The time until the reboot was covered, [as for a robot that is switched off](../bugs/agent/input-after-reboot.md), although the machine can have run on.

| Option | Why not |
|---|---|
| Skip a boot number, as for a source that is still connected at the stop | An `unclean_restart` names no source |
| Skip it, and also declare the loss | The boot entry then closes a window in the downtime, so a query would not read the name |

**Choice.** The first run on the new clock declares the loss from the monotonic time 0, with the number of boots of that clock. Both verifiers already start such a span at the last entry of the earlier clock.
The shutdown entry of a robot with a lost source has the time of its last declaration, so that the two spans meet. A platform without a clock id skips a boot number.

A required source that has never started is now in `sources.json` too. One that has closed itself counts as ended: every orderly shutdown stops it before the agent, so each night would otherwise be incomplete.

**Cost.** A robot whose relay is killed at each shutdown, without closing, is incomplete while it is off.

## The backlog of a frozen library

**Problem.** The agent declares a frozen library lost, and stops expecting it after 5 s. The library later delivers its buffer. Each declaration runs until its entry, so it withdrew the final coverage in between.

| Option | Why not |
|---|---|
| A loss with an end | It changes the record format, the nodes' index of losses, presence proofs and both verifiers. Nodes of the last release would read it as no loss |
| Expect the library until it returns | A library that has died would leave the robot incomplete for ever |
| Drop the events | They cannot be replaced |

**Choice.** An honest library's backlog always lies in a span that is already incomplete: from its watermark until the agent gave up, or an unclean restart. The source table remembers the 64 longest such spans, in `sources.json`.
An event in one of them needs no declaration, and is recorded without a lower bound, like a redelivered one. A span is remembered only from the signed watermark on, so a crash that loses its declaration leaves it incomplete too.

The same freeze can leave unanswered events, which the library reports as dropped. That report had no end, so it now has `latest_ns`, and events that are over 0.5 s apart get separate reports. A report inside a remembered span is counted in an
overflow of an instant.

**Cost.** Such an event is listed in the window of its entry, and the window of its stamp is incomplete without it. The old declaration, with a `watermark_violation`, remains for an event that is really in covered time. It also remains if the span is
forgotten, and for the drop report of a client in another time namespace, which states only an age.

**A lower bound for such an event.** Without one, neither a query nor an erasure of its true window selects it. No option within the released formats works:

| Option | Why not |
|---|---|
| Declare a loss from the event's time | Each `cbb.loss` entry is incomplete until its own time, so it withdraws final coverage |
| Let the event reach back to the earlier declaration | That can be in another segment or boot, so the interval would depend on what an answer has loaded. It also changes what released bundles state |
| Erase each event without a lower bound that follows an `overflow` in the window | It would erase events of other windows, such as redelivered ones, and an erasure cannot be undone |

A fix needs a new entry type that states a bound and declares no loss, with its index, a bundle version and both verifiers. `known_issue_late_event_of_an_ended_loss_has_a_lower_bound` shows the bug.

**Result.** Seeds 0 to 439 pass without the excuses.
