# The last failures of the recovery runs

About 1 in 100 recovery seeds failed: 14 on 61ded675, and 13 of the seeds up to about 5,300 on aa3b9270. Seeds of the latter are marked *.
The 14 pass on 61ded675 with the fixes applied there, so that the schedules did not shift. Seeds marked † are from a sweep of 6be9668b with the first fixes.

## Bugs of the product

| Symptom | Seeds | Cause | Fix |
|---|---|---|---|
| An event is missing, and its spans are `fork` and `unclean_restart` | 311, 2987, 2975* | A robot's statement of its acknowledged entries ended the wait for two lost replicas. A robot that has booted from an old image knows nothing of its other branch | The statement of a robot with a fork or a new chain ends nothing |
| An event is missing from an export in parts | 2963, 411* | A short branch after the window made the exporter cut the first leaf of the other branch | The branches are merged before the cut |
| `recorder_loss` outlasts every import | 1367, 2691, 3491, 6063, 1123* | The other history had deleted the entries. A later hold kept them out of this history's expiry set, or they were the whole of a branch | The set notes foreign deletions apart from its own ranges. They withhold nothing, and only name a hole |
| A range is never cosigned | 2439, 2743* | Its leaf ended in a hole that an import had left without a tombstone, so nothing logged the range again | A hole that is `expired` or lost counts like a tombstone |
| The same | 4039 | An expired run could not be proven, and was not omitted because another branch had its sequences | Omission is decided by branch |
| An expired payload is served | 5487 | A repair joined records with distant receipts into one block, which aged from the last | The receipts of a joined block span at most the age of a log |
| A false `invalid_segment`, and a robot that never drains | 3891, 331*, 3587* | See below | |
| A robot never drains, and uploads to a former replica | 255† | It ignored each placement below an epoch of the lost history. A new position reset that epoch, but only after the placement had arrived, and not if the position preceded the snapshot | The robot follows a node that has denied being a replica for 5 s |

**One key in two histories.** Each history had enrolled the key under another name. The import left the key with the robot that the cluster knew, and so the machine of the other robot
was refused for ever.

| Option | Outcome |
|---|---|
| The later enrolment gets the key | An enrolment can be backdated, so the other order of the import would break |
| The robot sends its name when it connects | The complete fix, but only for upgraded agents. Not built |
| A segment of the other robot's chain moves the key, and closes the connection | Built. The key keeps any revocation, and a retired robot gets no key |

Before the import, the cluster knows one robot with that key, and takes the machine for it.

## Errors of the checks

| Symptom | Seeds | Why the answer is right |
|---|---|---|
| An event from before a revocation is marked | 3207, 4051, 1559*, 2691* | Retention had deleted the event with its receipt, and the robot sent it again. That is the limit "late copy" |
| A stranded event has no span | 3995 | The check took a gap between two old images for the detection of the rollback. The node had closed that gap by importing its own disk, so the rollback was still the limit "rollback" |
| An event of a revoked key is not marked | 4111*, 87† | An undated event from an accepted gap was listed in a window before that gap, whose registry is confirmed |
| An expired payload is served after the imports | 323† | A hold that the expiring history had lost in an earlier rollback prevails. The check knew only holds from the last lost period. Its margin of 7 s also lacked the 2 s to the next anchor, up to which a hold with a loss keeps everything |

## The last sweep

**The run of seeds 0 to 9,999 is not complete.** On f145cf1e, the 750 recovery seeds below 3,000 ran on a loaded machine, and two failed. Neither is traced, and neither has a test.

| Seed | Failure | What the log shows |
|---|---|---|
| 379 | A query with `near` lacks a saved event, whose span is `not_sealed` | There is no disaster. The robot's key was revoked, and three passes with an age of 2 s had run. A deleted pose may have kept the robot from being selected |
| 1731 | A bundle fails with "the chains of robot are not the logged ones" | The robot was enrolled again after a rollback, and an import and a restore followed. The import moves the chain's registration back, so the logged roster may be older than that |

Seeds 2071*, 4059* and 5199* served an expired payload, and 5287* kept a `recorder_loss`. They resemble the rows above, and were not replayed with the fixes. Of the other seeds marked *, the causes were read from their logs.
