# Location: who was elsewhere

## Problem

Release 0.1.0 selected a robot if its record showed it inside the area, and called every other covered robot
`elsewhere`, under *Proven*. So the verdict was the last arm of a `match`. It was false for a robot with no location,
with only poses in a zone query, with only a zone in a radius query, in a nested zone, between two poses, parked across a
restart or a new chain, and for a bridge's vehicle when another had reported last.

## Design

`Presence` is `Outside(Absence)`, `Unknown` or `Inside`, and only `causality/src/location.rs` constructs an `Absence`.
Three kinds of evidence feed it, all through the same `Region`:

| Evidence | Used for | Cost per robot |
|---|---|---|
| Seals whose zones are apart from the area | Queries and bundles | As before, and three more index searches |
| The index's pose boxes, with seals for the zones | Queries only | The same |
| Entries, from the last pose before the window to the first after it | Everything else | The window's headers |

The segment format, the summaries and the robots are unchanged, so stored data and old robots get the new answers.

## Measurements

One robot with only poses recorded 200,000 events outside the zone and restarted twice in the window. These are three
zone queries on a test build, on a heavily loaded machine.

| | Decode phase |
|---|---|
| First version, which required a pose in every stay | 361, 887 and 1,390 ms: a boot that had no pose yet sent it to its entries |
| With `IndexedAbsence::is_conclusive` | 0.5, 0.8 and 1.4 ms |

The export of that question has the robot's headers: 7.4 MiB, or 39 bytes an entry.

Poses reach UTM coordinates, but boxes hold them modulo 2^32 mm. So polygons use 64 bits, a box is shifted to the polygon,
and a box around the point where coordinates wrap meets everything.

## Options that were rejected

None of these was built; each failed on a counterexample.

- **Let a seal's box prove absence**, as 0.1.0 did. The box has every pose since the stay began, without times. It
  cannot show that the first pose came before the window, so a robot that restarts in the area and then leaves looks
  absent. And a robot without zones has one stay per boot, whose box soon covers the site, so it would rarely help.
  A bundle therefore carries the entries of every robot that only its poses exclude. That is the main cost: an area export of a
  fleet without zones, or a radius export of a site without a map, has every robot's headers. A box per log leaf would remove it.
- **Put the index's verdict in the bundle as an attestation.** The holder of the recorder's key could then hide any robot.
- **A summary flag for `observed` entries**, to recognize bridges. The archive codec recomputes summaries, so a new flag
  changes stored records, and the ROS 2 node marked a robot's own messages as observed. A subject identifies a vehicle instead.
- **Select every incomplete robot.** A window up to the present, or in a storm, would read the whole site. Such a robot is
  neither `elsewhere` nor selected if all that is stored of it is outside.
- **No lead for the first location.** Each chain starts with a genesis, a boot and an anchor without a location, so every robot that
  starts in the window would be unlocated. The lead is 5 s, covers no event, and needs the chain from its genesis.
- **Treat zones that touch as overlapping.** On a grid, that selects nine zones for one. Interiors are compared exactly, in
  integers, which also makes the two verifiers agree without a geometry library.
- **Apply the first map to earlier windows**, as the page does for drawing. A map uploaded after a crash could then exclude
  a robot. Such a window is judged by both the empty map and the first one.
- **The last pose as a context event.** It would disclose a payload from outside the window and change every list of
  events. It is a field of the summary.

## Version 1 bundles

Their signed claims follow the old rule, so both verifiers keep it to check those. Re-evaluating them by the new rule
cannot prove absence either: they have no map, and not the poses around the window. Every robot that they leave out is
reported as unlocated.
