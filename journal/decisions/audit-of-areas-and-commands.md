# Auditing area selections, searches and explanations

## Problem

The simulator's audit knew only the zone that each event named, and ran only exports. It passed release 0.1.0, which
called a robot `elsewhere` while that robot stood in the area. No `query`, `search` or `explain` ran under load.

## What counts as a wrong `elsewhere`

| Rule | Outcome |
|---|---|
| The true path touches the area | Not usable: 220 of 48,140 verdicts in `locations.toml` are visits between two reports that both miss the area. They are counted as `unreported` |
| The reports touch the area | Not built. It would repeat the recorder's rule, with its mistakes |
| The true path is in the area at a moment when the acknowledged reports do not show the robot outside | Chosen |

The audit was written before reading the recorder's evaluation, and has its own geometry.

Storing every position would take about ten times the rest of the truth (an estimate). Robots drive straight legs, so the truth keeps the
corners and about one pose a second. Positions follow the schedule, not the true time, because the other way a late thread
would change a seed's random draws. The audit therefore ends each window early by the robot's largest lag.

A wrong guess: the first version kept a pose in force until the next pose, even after the robot had named another zone.
That flagged a robot which left the area, said so, and returned without an event (2 verdicts). The later zone is evidence,
so the pose now ends there, unless the next pose is known and gives a line.

## What it found

- **A wrong `elsewhere`**, in 26 verdicts of 900 exports. The next pose, if it came after a restart or more than 30 s
  later, was read only when the box of the last poses missed the area. But an earlier pose in that box selects nobody, so
  adding a zone to a query could even drop a robot. The next pose is now read whenever the line can touch the area. The
  cost is one more record for a selected robot.
- **A search that said `"truncated": false` with matches left out.** Replicas choose `limit + 1` candidates by estimated
  times, and the final intervals can put some outside the range. The search now repeats with four times the candidates in that
  case. Merely setting `truncated` would have returned too few matches, and sometimes none.

Another wrong guess: that a search looks up what its matches cite. It reports them as `unchecked`, which claims nothing, so
the audit accepts that.

The audit of `explain` trusted the server's `fold.count`. It now bounds the count by the simulator's own record: at least the saved
ancestors of the last 10 s, and at most the recorded events.

The needless selections are in `docs/simulator.md`.

After the fixes for locations across a discontinuity, seeds 1 to 3 on a5457cd2 selected 3,899 robots with zones needlessly, 759 with poses, 1,164 with
both and 3,881 with neither. Release b6ae856 had 3,913, 720, 1,171 and 3,887. Seed 1 also found [a false `elsewhere`](../bugs/location/line-to-a-later-chain.md).

On fb4b1f94, at a load of 50 to 150, those seeds selected 4,020 robots with zones needlessly, 817 with poses and 1,271 with both. The release
had 3,913, 720 and 1,171. The share of the load in that difference was not measured. All three audits passed.
