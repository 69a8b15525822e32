# The read path under the deterministic simulation

## Problem

The simulation called the query engine of one node directly, and no answer had more than about 1,500 events. So it never ran an
export, the verifier, the HTTP routes, the client's failover, or the path that answers of over 20,000 entries take. No robot forked, and
none reported a pose. Its P4 check did not look at the times of a span.

## Design

| Choice | Reason |
|---|---|
| The production client and router, with hyper over the simulated network | The routes are the one interface that outlives a redesign of the read path. `Client::with_transport` is the only hook; reqwest's connector type is sealed |
| A burst in one seed of five | The thresholds of the large path stay those of production. Making them options would have tested other constants than those that ship |
| `spawn_blocking` jobs run in order, and only when the runtime is idle | The client evaluates on that pool. Its thread starts on demand, so a gate in `on_thread_start` that `on_thread_park` opens makes it deterministic, with no change to the client |
| The checks read a neutral listing | One check serves bundles, JSON and local evaluation, and a test can inject defects into it |
| Half of the routes use one node without failover | The client's failover would otherwise hide the answers of stale and isolated nodes |

The trace digest now covers the bytes and the time of every answer.

## What it found

Every failure was a bundle of a robot that had just forked.

| Failure | Fix |
|---|---|
| A receipt contradicted the log (2 of the first 200 seeds) | Receipts are raised over all runs of a stream. The cause is inferred: the failure did not recur. `alignment_raises_the_receipts_of_a_trunk_that_joins_the_run_of_an_unlogged_branch` fails without the fix |
| A robot was selected without events, because its seals were kept while its finding was pending | Void presence records are replaced by entries |
| The log had the other branch before the exporting node had the finding, so the verifier reported a rewritten history | An export without witnesses compares the leaves with its evidence, and is repeated |
| The same on a node without a leader, where the finding cannot be committed (2 of 3,870 seeds after that fix) | The export fails as unavailable. A warning beside a bundle that accuses the recorder was the first attempt |

The simulation has no witness and no archive.

## A pose in a missing span

Seeds 1115 and 4521 failed P4 with a circle, and the check was wrong. In both, the robot entered the circle with a pose inside a
`backlog_pending` span (sequences 7462 and 52). A later event without a pose was stored (7466 and 57), and every stored pose was outside.
The answer named the robot as incomplete, and neither selected it nor called it `elsewhere`, as [location](location.md) decided.
The check carried the missing pose forward to the stored event, and so required the selection.

A pose now requires the selection only if its own event is outside the robot's missing spans, or was acknowledged and readable. The check of
`elsewhere` still uses every pose. Exempting every incomplete robot would have left the selection from stored poses unchecked.

That check was wrong again in a later schedule of seed 15. No pose of a robot's last 5 s was acknowledged, so it fell back to one in `dock`, although the robot
had named `charger` since and all its poses there were outside the circle. A stored pose now counts only in its own zone, as the documented rule says.

## Intervals before a fork is found

Two of 3,870 seeds failed with an event that is dated up to 5 s early. A robot has just booted from an old image, and no fork is
found yet. The evidence has new entries, then a hole, then later sequence numbers of the old branch. They are linked into one
branch, so the old entries' times bound the new ones from above. One dump had entry 135 of boot 4 before entry 154 of boot 3.

Carrying no bound across any hole would widen the intervals of every backlog. The first attempt instead computed the times of both sides
apart where the boot or the `hlc` decreases. That fixed seed 1887, but seed 740 then failed on order: the list still had the new branch before the old.
Linking already started a new branch at such a hole if it had expired. It now does so at every hole, which removed code, and both seeds pass.

A new branch without an anchor, whose old branch had restarted too, leaves neither sign. Its evidence is then that of an honest
robot with a backlog.

## Missing events before a fork is found

Seed 6221 omitted acknowledged events from 20 answers. A robot returned to an image from before a burst, so its new branch stayed
far below the stored part of the old one. Without a common sequence number, a replica holds both as one branch with a hole. The
window search assumed that time ascends with the sequence, and so stopped before one branch or started after the other. Nothing was
lost: the final export of the whole run listed every event. The check was right.

The index now applies the rule of linking: if the boot or the `hlc` decreases across a hole, each hash-linked range is searched
separately, and neither seals nor skipped entries replace the entries. A stream without holes needs no further lookup, and a hole needs two
per check, none in the cold tier. The scan in `scan.rs` still treats a stream as forked only once its records conflict.

## Ten thousand seeds

About 9,200 seeds of 60d26c6 found 1115, 3733, 4521 and 6221. Seed 3733 passes with the corrected check of poses. Seeds 0 to 9,999 then ran on c9723ef, and one failed.

**Seed 4920 is open.** Three exports over 8 s gave a bundle that does not verify: the seal at entry 290 of a robot "is not the one that was logged". The seed has four boots
from old images. A guess is that the robot sealed that entry twice, and that the log has one seal and the bundle the other. It is not known whether 60d26c6 fails it too.

One process ran out of 32 GB after about a thousand seeds, so each now ran twenty. That growth was not traced.
