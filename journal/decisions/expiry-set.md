# One committed expiry set

## Problem

Expiry was a rewrite of files, and no read enforced it. Every other copy therefore brought payloads back: a replica that had missed a
pass, a replica whose shards moved away and back, a robot's old image, and a second stream under a revoked key. Five
expected-failure tests and four scripts on real processes showed that. Each earlier fix had repaired one kind of copy
([replica-that-missed-retention.md](../bugs/retention/replica-that-missed-retention.md), [salvage-revived-expired-payloads.md](../bugs/salvage/salvage-revived-expired-payloads.md)).

## Decision

A pass decides first, commits the ranges to the control state, and then rewrites from the set alone. `ExpirySet::filter_records`
removes the payloads on each read.

| Question | Chosen | Rejected, on paper unless stated |
|---|---|---|
| Where the filter runs | On the coordinator, after its read repair. A scan, a count and a part get the coordinator's ranges with the request | On the replica with its own state: read repair would store the redacted record, and so destroy a withheld fork. A replica's state can also lag |
| When the ranges are committed | Before the rewrite, from the index and the hot records' metadata | With each catalogue entry. An extent's tag would lack the ranges of its own pass, so each extent would be rewritten twice |
| Who decides | Each node that writes; the set is the union | The primary alone. Without an archive, `retention apply` would have to wait for it on every other node |
| Headers of fully expired entries | Not filtered; a lagging replica lists them until its rewrite | An exact set of deleted headers. It has a hole for the leaf of each retained entry, so it grows with every boot for ever |
| Bounds of a chain with branches | One per commit, dropped once a later one covers its sequences | One per chain. The expiry of other sequences would then pass the receipt of a held fork, and delete it |
| An extent's tag | The checksum of the set's ranges in the extent, encoded as the rules were | A new encoding. Every redacted extent of an existing archive would be rewritten once |

The encoded size is 155 bytes for a chain with three ages, 221 with 10 holds and 726 with 100.

## Wrong guesses

- That the store has compared every record that it holds. It compares within one stream. A fork under a revoked key, with equal clocks,
  was withheld although the originals were still there, and `resend_after_a_revocation_stores_only_the_unsaved_entries` failed. The decision
  now compares such blocks by hash with the other streams.
- That an extent's receipt can decide for all of its records. One unconfirmed receipt leaves the extent without a date, and
  `unconfirmed_records_without_a_descendant_expire_from_their_first_confirmed_pass` failed. Such an extent is decided by record.
- That "a citation is `expired` only if the set has its target" keeps `lost_tail`. The set has the sequence, because the next boot reused
  it, and the token's clocks are within the bounds. Retention instead keeps the header that proves the status, for each
  `lost_tail` finding and for each citation of a held event.
- That an export can omit an expired leaf by sequence. An unlogged fork has the same sequences and has not expired, so the export
  judges each entry (`export_keeps_an_unlogged_fork_inside_a_deleted_leaf`).

## An export that did not verify

A replica had the first entries of a leaf, and only a tombstone for its end. The export asked the primary to log those entries again,
but the primary had deleted them too. Filtering payloads does not help, since the headers need the proof. The export now removes such
entries if the set has them, and states them as expired. The test is
`export_verifies_if_one_replica_keeps_the_start_of_a_leaf_that_the_others_have_deleted`.

## Recycled logs

A write-ahead log was reused without truncation, so the end of one long log survived any number of shorter ones, and an idle
node kept its spare log for ever. A flushed log is now truncated to its own length, and removed if it is not reused within `max_log_age`.
That costs one more sync per log, and new blocks for a log that is longer than its predecessor. Neither was measured.

## A wrong time after an old image

Recovery seed 443: an old image forked inside deleted sequences, with an HLC below that of the original's remaining entries. The evaluator joined
both as one branch with a hole, carried the new beacon across it, and dated the original's entries from their receipt to that beacon, which
excludes their true time. Each side of such a hole now keeps its own proven bounds too. The intervals are correct but wide, and the answer
reports a recorder clock anomaly instead of a fork, until the two branches have a sequence in common.

## Independent check

A model that wrote none of this code checked the promises of [storage.md](../../docs/storage.md#retention) on real processes.

**Method.** Each payload had a unique marker and 600 random bytes, and the script recorded what each agent had acknowledged. One robot kept recording, and one had a hold.
After a pass, every node answered a query, a search, a count and an export, which both verifiers checked. One node also answered a query by type, an explanation, a timeline and a report.
No answer could have an expired marker. Each query, search and export had to have every held or unexpired one. The script also searched all files for markers, raw and in
each zstd frame. Before the pass, that search found every marker in the nodes' files.

| Steps after the pass | Archive, rule | Result |
|---|---|---|
| A replica that missed the pass returns; another gets an old disk; the third stops. The export has 24,000 entries, but the script did not confirm that it came in parts | None and shared, one type | As promised |
| A node was drained before the pass | None, one type; shared, all types | As promised; no file has an expired marker |
| A salvage, a resend, two forks, and a resend under a revoked key | None, both rules; shared, all types | As promised |
| A restore from a backup that precedes or follows the pass, and a resend | Shared, one rule each | As promised |
| A robot stays idle after its acknowledgement | No rule | Its spool has no marker after 64 s |
| A robot moves away and back, and a user of each site asks | Shared, one type | Neither user gets a payload of the other site |
| All nodes return to disks from before the pass, and a resend | Shared, all types; none, one type | **Expired payloads are served** until an import or a restore |
| Payloads of two ages are archived in one pass | Shared, one type | **The pass succeeds, and deletes nothing** |

**An extent aged from its last record.** One pass wrote a stream's whole hot history as one extent, up to the size of an object. The first pass
of a cluster with months of hot data thus delayed the expiry of a quiet robot's first records by months. A pass now ends an extent after a day
of receipts (`records_that_one_pass_has_moved_expire_by_the_day_of_their_receipt`). We did not decide by record inside an extent, because the rewrite and the tags
rest on the extent's receipt. Existing extents keep their spans. Forked streams did too at first; each branch is now split at its own blocks. A hot block has the same delay, up to the age of its log.

**A rollback loses the set**, like any other control state, and the fault model did not say so. With an archive, the gap was open and the old disks' payloads stayed deleted,
but 100 resent ones were served. Without one, the old disks served theirs. An import ended both, and a restore the first. An import adds only longer rules, and
without a rule no pass compares or names withheld copies, so those stayed on disk, unserved, until a rule was set.

The check of an era now reads the archive's copy of the lost state, and defers its expiries as an import does, so reads withhold them and nothing deletes them while the gap is open.
A query waits for that check even if a robot has opened the gap first. `cbb retention apply` also archives the state before it returns, since the leader's copy follows only within a second.
The test is `rolled_back_cluster_withholds_the_payloads_that_the_archived_state_has_expired`.

| Rejected, on paper | Reason |
|---|---|
| Commit the copy's expiries at once | A third history can have a hold on them, and an open gap deletes nothing |
| Without a copy, withhold whatever the known rules make due | The lost period can have had a hold, or a shorter rule. The first hides evidence, and the second still leaks |
| Archive the state with each commit of a scheduled pass | Each shard of each pass would write a whole copy |

**The tests of seed 7111** were run against planted defects.

| Defect | Failing tests |
|---|---|
| A pass commits no due runs | `release_of_a_fork_serves_no_copy_that_another_replica_has_received_later`, `record_that_expires_inside_a_later_block_is_identified_by_its_hash` |
| A pass does not read later blocks | The second of those |
| `redact_copies` removes nothing | The first of those, and `release_of_a_fork_serves_no_later_copy_of_an_expired_entry` |

Those tests call the comparison directly, so none of them covers its calls in a fetch and a scan. The check did not produce two receipts for one entry on real processes.
