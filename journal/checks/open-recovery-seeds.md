# Causes of seven open recovery seeds

## The problem and the method

A sweep of 2,000 recovery seeds left these seven without a cause. The simulator was built from ca61eb9f with the import's changes, and so
**without b695e090**. Seeds shift with each commit, so the numbers hold only for that build. We replayed each seed and read its log. For six, we also copied
the run's bundles out of the process with a debugger, and evaluated them with `verifier/verify_bundle.py` of dca4778a, without its signature checks.
"Seen" is from a log or a bundle. "Inferred" is from the code. A section that says "Built" describes what was built. No seed was replayed, since each commit shifts the seeds.

In all seven, the product is wrong and the check is right.

| Seed | Function | Cause | Evidence |
|---|---|---|---|
| 2335 | `Linker::choose_branch` | Two branches are joined across a hole | Reproduced. b695e090 fixes this bundle, but not a variant |
| 7651 | The same, and `Timeline::widen` | The same | Inferred. b695e090 probably fixes it |
| 4427 | `has_same_registry` | The expiry set is not compared | Omission read in the code; its part in the seed inferred |
| 7111 | `ChainExpiry::judge`, `find_stored_branches` | The verdict depends on a replica's receipt | Receipts seen; the release inferred |
| 999 | `is_received_after` | An undated record precedes every revocation | Seen |
| 523 | `add_fork_prefixes`, `Run::list` | No leaf ends at a fork inside a segment | Seen |
| 3759 | `judge_robot` | A hole inside a first leaf has no verdict | Reproduced |

## 2335 and 7651: an interval lacks the event's true time

**Seen in 2335.** A rollback loses entries 2 to 20 of robot-4. Entries from 21 on are received at 11.991. The robot boots from its old image at 13.189, and
records new entries 2 to 5, again in boot 1. The bundle has one branch with 0 to 5, a hole, and 21 to 38. The new entry 5 has the HLC 11,996,141, because
the boot had no time yet. The old entry 21 has an HLC of true time. The fork is reported only at 20.950. The bounds of entry 4 are:

| Evaluation | Upper bound | True time |
|---|---|---|
| Without `widen_contradicting_runs`, as in the run | 11.991 | 13.189 |
| With it (b695e090) | 13.217 | 13.189 |
| With it, and with the anchor entry 5 removed from the bundle | **11.991** | 13.189 |

**Cause.** `Linker::choose_branch` (evidence, `chain.rs`) appends an entry after a hole to the trunk if `boot >= last.boot && hlc > last.hlc`. A boot from an old
image satisfies that. `get_proven_times` then carries the old branch's receipt back to the new entries. b695e090 acts only if a beacon before the hole
contradicts a receipt after it. **The wrong answer remains while the new branch has no saved anchor.** The last row is an edited bundle, not a run.

**Seen in 7651.** After a restore, robot-4 has a `recorder_loss`, and boots from its old image at 29.010. At 29.077 its old entry 15, of 7.450, is dated from 8.984 to 29.007.
The fork is reported at 29.540. No bundle has that state.
**Inferred.** The join is the same. 29.007 is the new branch's beacon and 8.984 the old branch's receipt, and `Timeline::widen` swaps the ends of the empty interval.
b695e090 handles that contradiction.

**Options.** The stored records equal those of an honest robot whose backlog is partly uploaded, so only a wider interval is sound. None of the rejected options was built.

| Option | Result |
|---|---|
| Start a branch if the monotonic time decreases in one boot | Misses an image that boots with a higher uptime |
| No bound crosses any unlinked hole of the evidence | A query leaves out the entries between its window and a distant anchor. An offline boot would lose its date, and intervals would depend on the route |
| No bound crosses a stored hole, in the one timeline | Brackets and the index need ascending bounds. The backlog's receipt would become the `latest` of all live entries, so live windows would be `backlog_pending` until the upload ends |
| The same, for the listed interval only | Built |

**Built.** The recorder attests `unlinked_sequences`: the holes of all replicas together, and all sequences from a conflict on. Both verifiers date each piece between those breaks by itself,
and list the smallest interval that contains that result and the joint one. The joint timeline still decides windows, coverage and order, so `widen_contradicting_runs` stays: it keeps
the events of a contradicted hole in their true windows. The remaining limit is in the fault model.

**Cost.** A piece with an anchor or a seal's estimate loses only the anchor from across the hole. Tombstones keep their hash links, so retention alone makes no break. A piece of a boot without an anchor
goes from `estimated` to its own receipt until the hole is filled, and for good beside a `gap`. In the test, the upper bound of an event that was uploaded after 10 s moves by those 10 s.
Such a piece after a hole has no lower bound: an old spool can be salvaged after its image has run. A robot with a break among its loaded entries is dated twice, and is not reduced to excerpts. No time was measured.

**Tests.** The vector `hidden-forks`, with an anchored branch and branches of a higher and a lower uptime, and `history::hidden_forks` for the query, the bundle and the search. Both tests of that module fail without the fix.

## 4427: a node that has just caught up serves an expired payload

**Seen.** Node 3 has a full disk from 18.478 to 25.118, and cannot write its Raft log. A pass starts at 23.397. The export of 25.228 goes to node 3 alone (by its nonce).
It has a confirmed registry, and the payloads of `plan` events from 10.718 to 12.758, under a rule of 5 s. Its registry version, 99, is that of bundles from before and after the pass.

**Inferred.** The check's margin is not the cause: a completed pass had marked only events saved before 8.048, so an earlier confirmed answer lacked this payload.
`QueryEngine::run_attempt` (query, `engine.rs`) starts on the local state while it confirms that state, and keeps the result if `has_same_registry` holds.
That function compares the registry version, the findings, the log's settings and the shards. A retention command changes none of them. So the answer
uses the old expiry set and is called confirmed. Any follower that lags behind a pass can do this; it needs no disaster.

**Built.** `has_same_registry` compares the expiry set and the revocation heads (`change_of_the_expiry_set_outdates_an_answer`). Queries, exports, searches, counts, explanations,
the timeline and the queries of holds all get their state from `create_session`, and so through that comparison. Only a part has no session. A plan streams no record that has expired,
so a lagging node could serve a payload only for a ticket from before the expiry. `serve_part` now confirms the version first, which costs one call to the leader for each part.
A node that cannot confirm it refuses, unless it issued the ticket or is cut off (`node_that_lacks_an_expiry_serves_no_part_of_an_earlier_plan`).

We first put the version of the last expiry into the ticket. That guards nothing, since a plan from after an expiry has no part with its records.

## 7111: a payload of a fork is served from a replica with a later receipt

**Seen.** Robot-2 has forked. Its new entry 123, of 30.935, has the receipt 32.182 in some bundles and 32.575 in others. A restore had interrupted its upload.
A pass with a rule of 4 s runs from 36.246 to 37.113, so its cutoff is between the two receipts. Three later bundles have the receipt 32.575 and the payload, while entries 118 to 122 have none.

**Inferred.** The import at 37.353 is not needed. `ChainExpiry::judge` returns `Expired` for the copy of 32.182, which the answer after the pass read.
The other copy should be `Withheld`, since its clocks are within the bound. But `find_stored_branches` (archive, `decision.rs`) releases every newly withheld block of a
forked stream, on the assumption that "the store has dropped each duplicate". That holds within one replica only. `compare_run` could also have made the release; the log does not show which.
The payload is served until a pass has a cutoff after 32.575.

**Built.** For a chain with branches, a pass also commits its **due runs**: the hash-linked ranges that had expired by its own receipts, each with its last hash. If a record
at those sequences has a later receipt, the read asks the record's holders which of its entries lead to that hash, and removes their payloads. The releases stay as they were.

| Option, on paper | Why not |
|---|---|
| Release only what differs from the expired hashes | A release names sequences and a receipt. The first replica's correct release of the other branch covers the second replica's copy |
| Use the latest receipt of all replicas | A replica that is down delays the expiry or is missed, and a late resend postpones it |
| Release single records by hash | Replicas cut the same entries into different records |

**The first fix left the seed failing.** It compared only the records that a release served, as the inference above suggests. But a pass lists whole blocks, which have the receipt of their last record, while
a read judges each record by its own. A record in a later block can therefore expire at sequences that the other branch made due, and neither its hash nor its clocks reach the set. The pass now also reads those blocks
(`record_that_expires_inside_a_later_block_is_identified_by_its_hash`), and a read compares whatever the clocks say. This second cause is inferred from the code. The seed passes since, on a build whose other commits can have shifted it.

**Limits.** A chain keeps 64 runs, and has none from before its second branch. The later copy stays on its disk, unserved, until its own receipt expires.

**Tests.** `release_of_a_fork_serves_no_copy_that_another_replica_has_received_later` and `release_of_a_fork_serves_no_later_copy_of_an_expired_entry`.

## 999: a revoked key's events are not marked

**Seen.** The revocation of robot-0 is confirmed at 9.546. Node 1 has had write failures since 7.322. The cluster loses power at 11.030, and has no control plane until 20.906. The robot reboots at 18.580.
Two bundles with the unconfirmed registry version 29 have its entries 169 to 175 as `sealed`, with no receipt and no time estimate in the seal. A confirmed answer at 21.575 does not mark entry 172.

**Inferred.** A node that lacked the revocation saved the segment, without a confirmed clock. `is_received_after` (query, `revocation.rs`) returns false for a record with neither time, so
`Revocations::find_defect` reports nothing. The holder of a revoked key can leave out the estimate at will.

**Built.** An entry of a revoked key is marked unless a hash shows that it came first. [revocation-marks.md](../decisions/revocation-marks.md) has the design, and the false marks that it also removes.

## 523: no leaf ends at a fork inside a segment

**Seen.** Robot-4 forks at 25, inside the old branch's segment 24 to 26. The old branch ends at 107 and the new one at 57. The bundle also has a resent segment 8 to 24, with a receipt at 24.
The leaves over entry 24 are 17 to 33 and 24 to 26, and both end in the old branch. The leaf for the fork's prefix is 8 to 23. The Rust verifier reports the run 0 to 57.
**The Python verifier links the common segments to the other run**, 0 to 107, in which a leaf covers every receipt. So the two verifiers differ.

**Inferred.** `add_fork_prefixes` (transparency, `tree_builder.rs`) logs whole records, so no leaf ends at 24. `Run::list` takes the last run that commits to a segment, and `form_runs` the first.
`check_run` then has no matching leaf for the receipt at 24. `request_relog` compares only sequences, so no export repairs that.

**Rejected.** Splitting the leaf at the fork. That leaf would have no seal, and an exporter cuts a run at the nearest end of a leaf, so its last entries would be unsealed. One order for both
verifiers only moves the failure to forks whose new branch is longer.

**Built.** In version 4, a segment joins every run that commits to it, and a leaf of any of those runs proves its receipts. The leaf 24 to 26 commits to entry 24, whichever branch follows. No order
matters, the log needs no new leaf, and forks that are already logged verify. Each verifier keeps its own order for earlier versions, so that it rejects no bundle that it has accepted.

**Tests.** The vectors `forks-inside-segments`, with a shorter, an equal and a longer new branch, and `forks-without-common-leaf`.

## 3759: retention leaves a hole inside a first leaf

**Seen.** This robot has no fork. A rollback loses two trees of shard 2, and the shard is logged again at 18.515. The witness's first leaf is 15 to 34. The log now has the leaves 24 to 25 and 28 to 38.
The bundle has those entries, and 26 and 27 are expired. The Python `judge_robot` returns `UNCONFIRMED`. Without the segment 24 to 25, it returns `OVERLAPPING`, which verifies.

**Inferred.** `add_proof_sequences` keeps the headers of the leaves that the log can read, and so not of the lost first leaf. `judge_robot` (evidence, `first_version.rs`) excuses a first leaf whose end
is missing. Here the end, 34, is present, so the leaf is matched, but proves only 28 to 34. Entries 24 and 25 are neither proven nor excused, for ever.

**Built.** Both verifiers treat the part of a matched leaf before a hole like a leaf without its end: `Overlapping` if the robot is incomplete. A forger gains nothing, since omitting the end already gives that verdict.
A covered robot still fails, because the unproven entries could be a forged anchor or pose.

**The covered robot.** No verifier can accept those entries, so retention must not make the hole. If a witness reads the leaves, retention requests the proofs
of each kept record as an export does, and keeps the headers of the supplied leaves too. While a witness has stated no first leaf for the record, it keeps the blocks within 2.5 s.
Rejected on paper: always keeping those blocks, since one segment of a backlog can be a longer leaf; and omitting the unproven entries from the bundle, which would drop a retained event that the query lists.
The test is `retention_keeps_the_headers_of_a_first_leaf_that_only_the_witness_has`. It loses a tree, and does not replay the seed.

**Tests.** The vectors `hole-inside-first-leaf` and `hole-inside-first-leaf-of-covered-robot`.

## Wrong guesses

- We expected the HLC to expose the join in 2335. A boot without an anchor has a lower HLC than every dated entry.
- We took 7111 for an error of the check, which cannot tell a withheld payload from an expired one. The two receipts on both sides of the cutoff speak against that.
- A missing payload in a bundle shows no expiry unless the event is selected, because an export redacts the other entries.

## A fork that only the clocks show

Regenerating the vector `expired-history` made its forked robot `covered`. The evaluator placed the fork at the sequence before the old branch's first loaded entry, 21, and took the restored
entries 2 to 4 for common ancestors, although their clocks are later. The published vector was incomplete only because it lacked an anchor. From version 4, the fork is no later than the trunk's
first entry with later clocks. `expired_hole_hides_neither_a_branch_nor_the_cause_of_a_missing_target` expects the `fork` span.
