# A zone's window that contains the robots' first start

## Problem

Such an export read every robot of the site. It is the likely cause of the slowest investigations at [full size](../measurements/full-size.md), whose first
windows start with the robots. That run was not repeated.

The first guess was that the planner rejects seals across the change from boot 0 to boot 1. It accepts a clean restart. The cause is
that every chain starts with a few entries without a zone: the genesis, the boot and the source lists. The seal of that zone interval
locates nothing. A full read lets the first location stand for up to 5 s before it, but only if the robot recorded no event meanwhile, which a seal does not show.

## Options

| Option | Result |
|---|---|
| Ignore a short first zone interval without a zone | Rejected without code. A robot with an event before its first zone is `unlocated`, and would become `elsewhere` |
| The recorder attests that the interval has no event | Rejected without code. The holder of the recorder's key could hide that event |
| Load those entries as segments of the robot, like a shutdown entry | Rejected without code. A robot with segments cannot have excerpts, so each of its cited entries would bring a whole segment |
| Put those entries into the [presence record](presence-record.md), as its `prefix` | Chosen. The interval's seal, which is in the log, authenticates them. One function checks the prefix for the planner and for the evaluator |

The first zone must be certainly prompt: the rule uses the `latest` of the seal's estimate, where a full read uses the `earliest` of the entry. A doubtful robot is read.

## Measurements

Three nodes held `scenarios/first-start.toml` with its 600 robots, at a mean of 50 events/s instead of 150. Both builds exported the same four zones
and 30 s from the same data directories, four times each, after ingest had stopped. They were development builds on a loaded machine, so the latencies are not comparable and are left out.

| Window and build | Bundle, bytes | Entries in the bundle | Events in the result | Presence records | Server CPU of the last three exports, ms |
|---|---|---|---|---|---|
| First start, before | 82,138,451 | 1,557,640 | 64,273 | 0 | 6,830 to 7,080 |
| First start, after | 13,954,758 | 133,179 | 64,273 | 555 | 1,450 to 1,560 |
| 10 s later, before | 15,364,057 | Not counted | Not counted | Not counted | 1,440 to 1,540 |
| 10 s later, after | 15,364,057 | 148,394 | 71,121 | 555 | 1,120 to 1,650 |

The first start now costs 217 bytes per event and the later window 216. A prefix has 318 bytes. The two bundles of the first start give the
same summary, and the same events in the same order. Only the `time_basis` of 764 context events differs, because excerpts now supply them.

## What is still read in full

- A robot that reports only poses, or a pose before its first zone. Without an earlier pose, the index cannot exclude it either.
- A robot that restarts before its first zone, has over 1,024 entries before it, or came from another site.

A narrower question about such a bundle can end before a robot's first zone. That robot is then `unlocated`, as after a full read. The bundle
has none of its events, so an event within the uncertainty of the window's end is not listed.

## A start at the enrolment

A window that began over 5 s before the robots' enrolment still read the whole site, if the robots started at once. A full read counts the 5 s from the enrolment unless boot 1 certainly
preceded it. The record did so only if boot 1 certainly followed it, and a seal cannot show that of a start within the clock's uncertainty. Every simulated robot starts at the instant of its enrolment.

| Option | Result |
|---|---|
| Enrol the simulated robots a second earlier | Rejected. It changes the workload, and a real agent that starts at once has the same doubt |
| Relax the rule within version 5 | Rejected. The released verifiers would call such a bundle forged |
| Version 6, in which the record has the rule of the full read | Chosen |

A seal's estimate can be wider than the bounds of a full read. So the replica also dates boot 1 from its summaries, which have the same anchors and receipts, and reads a robot that those date before its enrolment.
A verifier cannot repeat that check. A dishonest recorder can thus call a robot `elsewhere` that started within the seal's uncertainty before its enrolment, and that a full read calls `unlocated`.
The bundle still proves that this robot had no event before its first zone, and ran for at most 5 s without one.

`cbb bench` enrolled 600 robots, and exported zones with a window from 22 s before their start and with one after it. The builds ran alternately.

| Bytes per event, early window against late | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Before | 1,641; 282 | 1,657; 285 | 1,657; 280 |
| After | 323; 286 | 321; 281 | 320; 281 |

**This does not explain the large fleet's investigations of 38 s.** Their answers had 2.4 million events, so the robots were selected, and not merely read. Without `run.history_s`, a simulated robot
reports no zone until all robots have enrolled and connected. If that takes over 5 s, a full read calls it `unlocated`, and no record may say otherwise.
