# One record of presence

## Problem

A robot that a bundle left out had one of several proofs: seals, a silence, attested holes, a reference, continuous seals or the
index's poses. Each had its own planner branch, encoding and check in two verifiers. Their seals were read in a second round trip, and the
seal at the end of a log leaf took a disk read per robot.

## Design

| Choice | Reason |
|---|---|
| One `PresenceRecord`: seals, references and holes | One rule decides. An incomplete robot now needs the signed seal of every stored zone interval, where the recorder's word sufficed. Version 1 sections are converted when they are decoded |
| The index lookup returns the record | The call that read seals is gone |
| A shard's tree stores the seal that ends each leaf | An export takes the proof and the seal in one call, without a disk read |
| `indexed_absence` stays, for queries only | Without it, a zone query over a fleet that reports only poses reads the whole site |
| A restart in the window still brings its shutdown entries | A seal cannot show that a boot ended cleanly |

A presence statement per shard in the log was not built. It would remove the work per robot, but it is the recorder's statement and
not the robots', so the holder of the recorder's key could hide a robot. Logs of version 1 do not have it either.

## Measurements

Three nodes on one 8-core virtual machine held sites of 4,000 and 400 robots at 100 events/s, and ingest had stopped. About 40
robots were selected. Old and new `fast` builds ran alternately, three times. The new one also streams exports, so the gain is not all of this change.

| Large site, small site, ms | Before | After | Ratios before | Ratios after |
|---|---|---|---|---|
| Export, server CPU | 1,309, 542; 1,410, 484; 1,305, 510 | 968, 553; 1,046, 608; 904, 510 | 2.4 to 2.9 | 1.7 to 1.8 |
| Export, latency | 342, 177; 369, 167; 342, 168 | 255, 169; 283, 189; 237, 171 | 1.9 to 2.2 | 1.4 to 1.5 |
| Query, server CPU | 1,060, 372; 1,078, 382; 1,003, 444 | 770, 493; 734, 455; 1,013, 571 | 2.3 to 2.9 | 1.6 to 1.8 |

The goal of 1.5 times is about met in latency and missed in CPU. An absent robot costs about 0.1 ms, with a flat profile. The small
site's CPU rose in five of six pairs, which flatters the ratios; the cause was not found.

The goal of a zone bundle no larger than that of 0.1.0 is missed. With backlog, at a quarter of `scenarios/investigation.toml`, three seeds
gave 183, 188 and 184 bytes per event with 0.1.0, and 194, 212 and 202 now. Each version ran with its own simulator.
