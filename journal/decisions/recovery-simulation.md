# Recovery runs of the deterministic simulation

## The problem

At bad920cf the simulation damaged one disk at a time. It never restored, removed, declared lost, revoked or held, and had no witness.
Every known bug of recovery had therefore been found by hand, and the new mechanisms (eras and gaps, import, the expiry set,
attested audit periods, the witness that reads leaves) had no test of their combinations.

## The design

- **A sequential schedule over a running load.** A disaster is a script of awaits, and each await runs the steps of the load
  (`Driver::run_load_during`). The alternative, disasters as further faults of the injector, needs a state machine for each script and a
  shared `World`. I did not build it. The cost of the script is that a disaster never starts inside an act, except after a timeout.
- **One seed in four**, chosen by the remainder and not by a draw, so that the other seeds keep their schedules.
- **The checks come from the promises.** They were written before the mechanisms landed. They read the HTTP API and the run's record, and read a
  node's state only for preconditions (who votes, who knows a revocation), findings and third copies.
- **A robot is a name.** A namesake `NAME~PREFIX` is folded into its name for the checks of coverage. That is lenient, since the span of
  one can excuse the other. The last check compares hashes, and needs no name.
- **Every acknowledged event counts as stranded** from a disaster until the repair. My first version started at the snapshot, but a shard move
  in the lost period can leave an older event only on abandoned disks.
- **The archive is now behind the simulated network**, so a cut-off warehouse can lack it. A node without an archive has its cold tier on its simulated
  disk. Before, that tier was on the real file system, so no run without an archive could apply retention.

## What the runs showed before the fixes

On 57591f30, which had none of the mechanisms except the audit periods, 33 of the first 60 recovery seeds failed.

| Failure | Seeds |
|---|---|
| An expired payload is served. Some of these were my check's error; see below | 15 |
| Acknowledged events are never served, or their robot never connects. There was no import to call | 9 |
| A revoked token works after a rollback or a restore, and nothing reports that | 3 |
| Events of nodes that were declared lost are `not_sealed` | 2 |
| A confirmed answer omits an enrolled robot after a rollback or a restore | 2 |
| The same for a robot that was enrolled again, which my check should have excused | 1 |
| A voter that was not rolled back panics in the Raft library | 1 |

Ordinary seed 20 showed a new bug of the audit periods: a node with a full disk had an
entry on one peer only, that peer lost its disk, and the period was attested.

## What they showed in the new mechanisms

Nearly all need a robot that boots from an old image, which no test of a single mechanism had.

- A fork's new branch was not listed after retention had deleted the same sequences, and was not imported if the cluster had the other branch.
- An import did not add the disk's expiry set.
- No export verified with a witness if the shorter branch of a fork was linked to the common segments. Their only leaf ended in the
  other branch. The tree builder now logs the 2.5 s before a fork again. The other option, to link common segments to every branch, changes a rule of
  both verifiers, and would not help the bundles of earlier verifiers. My first guess was the revocation in those seeds; it only ended the branch.
- With five voters, two rolled-back disks can lose a commit unnoticed. The limit had been stated for most voters.

## Spans that outlasted the imports

A sweep of the recovery seeds up to about 7,100 on e5f1f1b5 had 45 failures in about 1,780 seeds.

| Failure | Seeds | Cause |
|---|---|---|
| `recorder_loss` after every import | 22 | See below |
| A false or a missing `after_revocation` mark | 15 | Marks by receipt and by sequence |
| A stranded event with another reason | 2 | They pass on replay since the changes to pending imports; not traced |
| An export that the witness never confirms; an expired payload | 3 | [Open recovery seeds](../checks/open-recovery-seeds.md) |
| A robot that is neither covered nor named | 2 | An error of the check: an import retires a robot whose key was reused |
| `replicas_unavailable` for ever | 1 | A recorder chain under a robot's id |

**`recorder_loss`.** A finding is permanent, and gave its reason to every hole of the trunk that overlapped it. That hole was the open end of a fork's shorter
branch, or entries that had returned under a revoked key, or entries that had expired on the imported disk, since an import sends no tombstone.
A robot's record now attests `returned_ranges`, which each query computes from the replicas' ranges and the expiry set.

| Option | Outcome |
|---|---|
| Remove the returned ranges from the defects | A verifier requires every defect of the logged roster |
| Trust the note that an import adds to the finding | Entries also return without an import, and can be lost again |
| Call a sequence returned if any branch has it | An old image would hide a real loss. The replicas therefore check by hash that each range after a loss has its predecessor |
| Import the tombstones | A tombstone has no seal, and a removed node is not trusted |

A loss at the end of a branch has no later range to check. If another branch has its sequences, the span is only `fork`.

**`replicas_unavailable`.** A rolled-back cluster split a shard, and gave its recorder robot the id that a robot has in the archived state. After the restore, that robot had a stream
of an unregistered chain, which a query takes for a chain that awaits a Raft majority. The query now reads one record of such a chain, and ignores a recorder's. A separate range
of ids for recorder robots was rejected, because replaying an earlier Raft log must give the same ids. My first guess was a pending import.

**A hold after a restore** named no expired robot while the expired entries were only on disks that were not imported. It now compares the expiry set with the replica's ranges.

## The last sweep

**The run of seeds 0 to 9,999 is not complete.** It ran for 21 minutes on a fully loaded machine, on fc696fe8 with the change of 88230dad.
The 740 seeds 0 to 639, 660 to 739 and 760 to 779 ended, 185 of them recovery seeds, and none failed. On that build, 14 of 15 seeds that had failed on earlier
builds passed; seeds shift between builds, so that is weak evidence. Seed 3539 lacked an `after_revocation` mark, and the build was without the marks by branch of d03f4c86.

On 61ded675, with every fix of [the traced seeds](../checks/open-recovery-seeds.md), the recovery seeds from 3 to at least 6,063 ran, which are over 1,500. These 14 failed, and [are traced](../checks/traced-recovery-seeds.md). Replay them on that commit, since seeds shift.

| Failure | Seeds |
|---|---|
| A stranded event is missing, and no span names it | 3995 |
| An event is missing, and its spans are only `fork` and `unclean_restart` or `backlog_pending` | 311, 2963, 2987 |
| An expired payload is served, in parts | 5487 |
| An event from before a revocation is marked | 3207, 4051 |
| A false `invalid_segment` finding: the chain "belongs to another robot" | 3891 |
| `recorder_loss` outlasts the import of every disk | 1367, 2691, 3491, 6063 |
| A range is in no checkpoint that the witness has cosigned | 2439, 4039 |

Replaying the failures of an earlier sweep had suggested that all were fixed. It was a wrong guess: the rate fell from 2.5% to 0.9%.

Extended seed 21 was reported to hang. On e5f1f1b5 it ends after 9 s of CPU, and the extended seeds 0 to 39 pass. The cause is unknown. One candidate is in the simulator,
and was only read: a blocking job starts only while the runtime is idle, so dropping the runtime after a panic of the schedule can wait for such a job for ever.

## The excuses of the checks

| Excuse | Verdict |
|---|---|
| `recorder_loss` of a revoked robot | A bug. Fixed, and the excuse is removed |
| Any lost expiry beside a later hold | A bug, fixed by deferred expiries. The excuse now ends 9 s after the hold's window |
| An undetected rollback, an act that nobody saw, a robot that was rolled back too | The limit "rollback" |
| A node with an unconfirmed registry, or without an informed peer | The limit "stale node" |
| A mark after a resend or a hand-off | The limit "late copy" |
| A window after an accepted gap; a logged branch on a disk that is not imported | The limits "accepted gap" and "stranded branch", which the fault model lacked |
| A revoked key forks nothing; its open end stands for its deleted entries | Rules of the product, which stay |

## Errors of my checks

- An event does not expire at its own age, but with its block, up to `max_log_age_ms` later. One without a confirmed receipt ages from the first pass.
- Entries of a revoked key fork nothing.
- Two equal requests competed for one audit entry, and the one in an unverified period took it.
- A revocation was matched by robot. After a rollback, two robots can have one key.
- A removed node still lists itself as a member.
- `UnhandledPanic::ShutdownRuntime` aborted the whole process with a second panic in a destructor. A panic hook now records the panic for its seed.

## Planted bugs

The seven new defects of `scripts/planted-bugs` were built into one binary, each behind an environment variable, to save six builds. The first
recovery seed with the expected violation was: no gap 63, short import 3, no token revocations 23, no read filter 7, ignored holds 15, attested
downtime 23, wrong first version 7. The script itself was not run.

## Cost

On a machine that was fully loaded by other builds, in the `fast` profile: 200 seeds of the other kinds took 3.1 s of CPU each, and 500 recovery seeds 2.4 s each.
The dev profile takes about twice that. A recovery run is longer, but has fewer events and no burst.
