# Erasure, and retention by site

## Problem

An operator could delete one worker's camera frames only by a rule for that type in the whole fleet. A request for erasure names a robot, a type and a time.
It also concerns what an offline robot has not uploaded yet, and the [expiry set](expiry-set.md) names sequences, which such events do not have in the cluster.

## Decision

One node queries the selection, subtracts the holds, and commits the rest to the expiry set. The existing rewrite then frees the space, and each node reads the entries again.
The selection stays in the control state, and the leader evaluates it again when it can select more.

| Question | Chosen | Rejected, on paper |
|---|---|---|
| Which events | The results of the query, so a user can look at them first | The records that the index locates, as for a hold. That erases up to a segment too much at each end, and cannot follow a zone |
| Their form in the set | Ranges of their own, with a boot and the bounds of their wall times | The ranges of retention. Those delete headers once all types have expired, a release serves their later copies, and their receipt would also expire a stored fork from another time |
| A later upload, before its evaluation | Withheld if its wall time is in the window or evidently wrong, unless its `hlc` is after the window | Withhold every new sequence. A robot's whole backlog would then reach triggers without payloads, and a trigger could miss a collision because of an unrelated erasure |
| What erases a later upload | Only the evaluation | Its wall time. No robot's clock may expire anything |
| What is still undecided | The sequences that two replicas did not have before the query | A receipt after the evaluation. An imported disk has old receipts |
| Who evaluates | One node, for the whole selection | Each primary. A shard can be without a primary for a moment, and the command would succeed without it |
| A hold's end | The leader erases what it kept | A second command, which an operator would forget months later |
| Retained events | Kept and named | Erased. Schemas are retained events, and every later window of the chain would lose its fields |

A recycled write-ahead log keeps its records for up to a minute, so the purge removes the logs instead of recycling them. The hard links to a directory archive
also kept a deleted object until their next update.

## Results across a hole

The first version took every result of the query for final. That was a wrong guess: a query lists what *can* be selected, so it lists more while a robot's backlog is missing,
and an erasure destroyed 151 frames of a robot that was 500 m from its area.

| Option | Verdict, on paper |
|---|---|
| Erase nothing of a robot that is `backlog_pending` in the window | The hole that hides a location can be before or after a covered window. And a destroyed robot's proven events would never be erased |
| Never erase an `unlocated` robot | A stale pose before a hole makes a robot `inside`, not `unlocated`. And a camera without any location would leak, although the dry run lists it |
| While any hole can be filled, erase only what an entry proves, and withhold the rest | Chosen |

## Locations that are destroyed later

A second evaluation took a robot whose last pose had expired for `unlocated`, and destroyed 10 of its 10 payloads. A restart of its agent was enough to start that evaluation.

| Option | Verdict, on paper |
|---|---|
| Keep the headers that the evaluation needs, as a hold does | An erasure never ends, so they would never expire. And it does nothing against a loss |
| Select no `unlocated` robot with destroyed entries in a later evaluation | With retention, every robot has such entries. The held events of a robot without locations would never be erased |
| Take a robot's erased ranges as proof that it was selected | A hold can have kept all of its events, and an observer has such ranges although it was elsewhere |
| A new field in `ErasureEvaluation` | It changes the control state's format, and an import does not bring evaluations |
| Mark each selected robot with erased ranges that contain no entry, and select another one only for a new reason | Chosen |

A marker has the last possible sequence and no type. Ranges without a sequence would be simpler, but the set drops those, and released logs can have them.

## Retention by site

An event follows the site in which it was recorded, as its access does. For a robot that has moved, a pass applies each site's rules to the records that cannot be of another
site, found as for a hold's window, and the longest rules to all records. The robot's present site would have been simpler, but a move would then delete another site's history.

A site's grace periods hold its resolved rules. Removing a rule of the fleet can shorten an age in a site that has a rule for other types, so periods of the two kinds of rules could not be kept apart.

## Ages inside an extent

A payload in the archive aged from the last receipt of its extent, up to a day later than its own. The index has no first receipt, but no record is received before its `hlc`.
A pass now reads the blocks of an extent whose first `hlc` and last receipt are on different sides of a cutoff, and the records of such a block. An object at a cutoff is thus rewritten twice.
In a shared archive, headers still go with the whole extent.
