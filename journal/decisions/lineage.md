# One lineage check in place of the rollback detectors

**Problem.** Four detectors guessed whether the control state was the latest: archive numbers with a progress marker, a search of the
voters' logs, a peer's word, and the random id of a follower's last proposal. Eleven journal entries (`rollback-*.md`,
[diverged-follower.md](../bugs/recovery/diverged-follower.md), [outdated-peer-excluded-a-rollback.md](../bugs/recovery/outdated-peer-excluded-a-rollback.md)) each repair one hole of them. Without an archive none applied. Scripts on real
processes showed a confirmed answer without a robot's 20 acknowledged events, a revoked token that read, and 20 of 20 held payloads deleted.
With an archive the cluster refused to acknowledge, after a start delay of 5 s, and still acknowledged in four cases.

**Cause.** "The latest state" was taken for "the complete history", and versions repeat after a rollback, so no comparison was exact.

**Decision.** A position is an era and a version. Whoever has seen one can present it, and a lookup decides.
`docs/control-plane.md` has the mechanism. An exhaustive model of the markers (55,669 states, five planted defects) preceded the code.

## Options and wrong guesses

| Option | Outcome |
|---|---|
| Refuse events after a detected rollback | Dropped. It cannot be complete, since a cut-off warehouse sees the same and must record, and it fills the spools. An import keeps the events of both histories |
| The leader judges a position | Not needed. The position was committed before its report, so the state machine judges it exactly, and a node only confirms first to avoid needless commands |
| An era ends where `StartEra` is applied | Wrong. The new leader's blank entry and any proposal before `StartEra` would count as the old era, and so would match lost versions. The blank entry ends it |
| New ids in every era | Only after a start of the majority. A failover then keeps the range, and a new cluster keeps small ids |
| A random era id alone | A voter that takes entries under repeated log ids would end up in the leader's era with another past. The id hashes the previous era |
| A peer vouches for the check | One running follower proves nothing, since it can have been cut off before the lost change. Only a majority of voters that have run since a check does |
| A position is only era and version | The gap's start is then unknown for a foreign era. It also carries ancestors at distances 1, 2, 4 and so on, the last change, and the last backdated enrolment |
| One marker that is overwritten | The rolled-back history would erase the evidence of the other. The model finds this |
| A robot overwrites its position with any later one | A lagging or rolled-back node would erase the evidence. An offer names the position that it replaces |
| Without an archive, retention waits for an administrator after each restart | An ordinary restart must need no operator, and the wait would prove nothing. It waits 10 s for the robots |
| Every change exits 3 without its marker | Provisioning would fail during an outage of the archive, and the enrolled robot holds the position itself. Only revocations, holds and rules do |
| A restore's gap is open | The operator chose the restore, so it counts as the acceptance |
| `cbb gap accept` in every case | The next copies would replace the archive's only copy of the lost state. It is refused while a restore can recover that copy |
| A diverged node resets Raft in place | Every component assumes that versions grow. The process executes itself again |

Replaying version 2 logs from different snapshots must give equal states, so the first era overwrites whatever earlier commands tracked.

The transparency log shows which segments were logged. A restore that resumes it without them now reports their loss, which needed the robot before.
The first rule compared times, and reported a loss after a complete recovery: a recovered tree had its own time, 250 ms before its round's.
It now compares log positions, and allows 1.5 s where only a time is known.

## The independent check

A model that wrote none of this code listed the docs' promises, and checked them on real processes. Each robot recorded 10 events a second, and the
script kept every acknowledged hash. A reader queried several times a second, and each answer was compared with the hashes that were acknowledged before it.
After the snapshot, a robot was enrolled, a token and a robot were revoked, and a hold was created. Each run but the last ended with an export and `cbb verify`.

| Scenario, by default with and without an archive | Result |
|---|---|
| Three restarts of all nodes, two of them by SIGKILL | No gap, no finding, and enrolments succeeded. All 189 answers had every hash |
| One or two of three disks rolled back | No gap, and the revocations and the hold stayed in force. Every hash was served |
| All disks rolled back | A gap opened. After the imports it closed, every hash was served, and the revocations and the hold were in force |
| All disks rolled back without an archive, and the gap accepted | The lost period had an unconfirmed registry, a later window a confirmed one, and `cbb audit` exited with status 3 |

Every export verified. With an archive, no confirmed answer lacked a hash without `replicas_unavailable` or `recorder_loss`. Without one, confirmed answers
omitted the later robot until the first robot reconnected, which is the limit in the fault model. The check found no defect of the lineage check.
`journal/decisions/import.md` has those of the import. It ran no witness and no diverged follower.

**Tests.** `control_state/lineage.rs` (with a property test over random rollbacks), `consensus/rollback.rs`, and the end-to-end tests
`history/archived_state/gaps.rs` and `history/diverged_follower.rs`.
