# The cost of robots that were elsewhere

## Problem

A zone query needs a proof of absence for every other robot of the site, so its cost grows with the site and not with the answer.

## Changes

- **One replica searches each robot's index.** Two did, although one proof is used. Each of the two now takes half of a
  shard, and states only its ranges for the other half. Robots without a proof are surveyed by both in a second round, beside
  the reading of the seals.
- **A declared loss on any replica of the quorum voids the proof.** A replica that lagged could prove an absence without
  the later entry that declares a loss in the window.
- **Zones are measured once per survey.** Summaries have hashes of zones, and each robot searched the map's names for them.
  That search was the largest symbol of a large site's export, at about 6% of its CPU.

## Measurements

Three nodes on one 8-core virtual machine held sites of 4,000 and 400 robots at 100 events/s, and ingest had stopped. Each
row is one run of ten exports of 30 s. The large site's zones had 37 to 44 robots and the small site's 45 to 50, which flatters
the ratios by about a fifth. The machine was noisy, so no single change's gain is established.

| Version | Server CPU, ms: large, small | Median latency, ms: large, small |
|---|---|---|
| 0.1.0, release build, two runs | 1,203, 476; 2,982, 626 | 278, 141; 596, 220 |
| Before these changes | 1,616, 527 | 377, 189 |
| Divided survey, two runs | 1,275, 491; 1,256, 565 | 332, 142; 388, 207 |
| Also the zones measured once, and sections fetched from all replicas | 1,241, 593 | 388, 209 |

The goal of 1.5 times is missed. The profile is flat, at about 0.2 ms per absent robot: its survey, its seals, their log proofs
and its row in the registry section. After a restart the large export took 2,149 ms, with much of the time in small disk reads: the seal
that ends a log leaf was not in the index. [One record of presence](presence-record.md) has the later design and figures.

## Exports of backlog had the headers of absent robots

One run each of `scenarios/investigation.toml`, each with its own simulator, compared 0.1.0 with this version.

| Class | Median, ms: 0.1.0, now | Bundle, MB: 0.1.0, now |
|---|---|---|
| `backlog_by_robot` | 295, 328 | 30, 31 |
| `backlog_by_zone` | 340, 754 | 32, 62 |
| `live_by_robot` | 299, 377 | 38, 38 |
| `live_by_zone` | 410, 475 | 44, 48 |

The new binary was a `fast` build, which is about 10% slower, and its simulator lagged by 36 ms. The bytes do not depend on
that: a zone export of backlog has the headers of robots that it does not select.

The scenario at a quarter of the size reproduced it: 251 robots at 100 events/s, and ten exports of zones with about 13 robots.
A temporary log line gave the reason for each robot's plan.

- **The main cause was the empty zone of a boot's first entries.** A summary of backlog is large, so the first one can reach the
  window, and its set of zones then has the empty name. The planner left that to the poses, found no earlier pose, and read the
  robot without trying its seals. Those state when each zone interval began, so they proved the absence in all 199 such cases, or 20 per export.
  The scenario's windows start 5 to 13 s after the boot; a window far from any boot was not affected.
- **The rest is the box around two consecutive summaries**, which can meet the zone although neither's own box does. It was the
  reason in 108 surveys, against 456 of robots that named the zone. It remains, because the line between two poses can cross the zone, and
  a summary does not have its first and last pose.
- **Seals only at the ends of large segments were a wrong guess.** No proof failed once its seals were read.

Now, if the index decides nothing, the poses miss the area and the run ends in a zone outside it, the planner tries the seals.
Such a plan has no `IndexedAbsence`, so the verdict is the one that a verifier derives from the seals alone. Marking it as an
inconclusive `IndexedAbsence` would be shorter and wrong: an interval without a zone would count as outside by a pose from after the window's start.

| Version | Mean bundle of three runs, MB | Events per export, thousands |
|---|---|---|
| 0.1.0, with its own simulator | 9.1, 8.8, 8.9 | 45, 42, 43 |
| Before | 14.4, 15.9, 15.5 | 39, 41, 43 |
| Seals tried | 10.1, 10.0, 10.2 | 44, 43, 44 |

The full size was not measured again. `scenarios/locations.toml` passed its audit with seeds 1 and 2, and its mean answer
fell from 1.25 and 1.27 MB to 1.11 and 1.19 MB. There the attempt often fails, which costs a read of seals before that of the entries.
