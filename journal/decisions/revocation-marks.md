# Revocation marks by hash

## Problem

A node with a stale registry saves a revoked key's segments as sealed, so a query decides about the mark. It compared each record's receipt with the
revocation. That was wrong in both directions.

| Case | Result |
|---|---|
| A node without a confirmed clock writes no receipt, and the seal has no estimate (recovery seed 999) | No mark, and coverage. The holder of the key could also state an early estimate |
| After a rollback, the robot resends acknowledged events. The import skips the originals as duplicates, so only the later receipt remains | Honest events are marked |
| A resent segment has both earlier and later entries | All of them are marked |
| An old image uploads another branch to a cluster that has lost the revocation | The defect names sequences, so it marks the honest branch too |
| Two histories revoke one key | The import kept the later revocation, so the events between the two were not marked |

## Decision

An entry is unmarked only if it leads by hashes to an entry that the recorder is known to have had. The robot's own times count for nothing.

- **Receipts of a quorum.** For a record whose own receipt is late or missing, the coordinator sends the hashes to the replicas. Each returns how many lead to a record with an
  earlier receipt, or to a head. Ordinary records of a revoked robot cause no such call.
- **Heads in the control state.** A revocation first commits the last hash of each range that a quorum holds. An import commits the last hashes that its disk had received
  before a revocation. Heads are keyed by chain and merge as a set. A head applies only to a revocation from its own time on, so a repeated revocation exempts nothing.
- **`preceding_ranges` in version 4 of the bundle** names the honest branch by hash where a defect has its sequences.

| Option, on paper | Why not |
|---|---|
| Mark every record without a receipt | It marks honest events of a cluster whose clocks disagreed for a while |
| Store only the last sequence in the revocation | The holder of the key can fork below it, or fill a hole |
| Let the store keep the earliest receipt of a duplicate | Records are immutable, the log has their receipts, and repair does not compare receipts |
| Serve late records in class 1 | Their leaves in the log have class 0 |
| Put the heads into `Revocation` | That type is in a released format, and an import adds heads later |

## What remains

Two executions give the recorder the same observations. In the first, an event was acknowledged before the revocation, every disk and state that knew it was lost, and the robot sends it again.
In the second, the holder of the key signs the same bytes afterwards. The event is marked in both. The same holds for the records of a removed node, whose receipts are not trusted,
and for a resend that a current node saves in class 1 while no original is left. If retention deletes the hash of a head, the held entries before it need a receipt again.

A revocation now waits up to 1 s for the replicas and takes a second commit. We did not measure that.

## Independent check

A model that wrote none of this code recorded 15 events before a revocation and 27 after it, of which 20 were on a fork from an old image. It compared each event's mark on every node
in a query, a query by type, CSV, a search, an explanation and a timeline, and in an export under both verifiers. It did so after the revocation, an archive pass, a restart and the fork.
In a second run, a restore lost the revocation, the old image uploaded its branch as sealed, and an import brought the revocation back. That bundle had `preceding_ranges`. No mark was wrong.

The vector `preceding-ranges` has a linked range, one with a hole, one with a later start and one with an unknown hash. Four planted defects of the Python verifier each fail it or its version 3 form.
