# The transparency log

## Problem

The operator owns the robots' keys, so only an outside party that saw a commitment early can refute a rewritten history. The
commitment must follow saving within 5 s, survive any node, and cost at most 3%.

## Design

Each shard's first live replica, its primary, builds a tree every 2 s over the difference between what it holds and what the last
tree lists as logged. The Raft leader appends the roots to one log. Records are shard data, and Raft holds only links to them.

Two alternatives were rejected on paper. One log leaf per segment would put 60,000 leaves a second through one sequencer. A queue of
saved ranges at each coordinator would die with its node, whereas a difference of sets can be recomputed by any replica.

The measured cost is 0.25% of stored bytes, and a median of 1.6% of CPU with runs that vary by 8% (`docs/performance.md`).

## Delay when a node dies

Without faults the delay was 3.0 s, and the first guess was that this left room for a failover. It did not. The worst case is
a primary that dies just before its tree is committed: the tree interval, a round, 2 s to detect the death, the next check of
primarieship, and another round.

| Round; check of primarieship | Computed worst case | No fault | Worst of three kills |
|---|---|---|---|
| 1 s; 500 ms | 6.5 s | 3.0 s | 6.0 s |
| 250 ms; 100 ms | 4.6 s | 2.2 s | 4.7 s |

Both rows are single runs of `scripts/measure-transparency` at scale 0.01, in a debug build on a shared, loaded machine. The two
intervals were changed together; by the sum above, the round gives 1.5 s and the check 0.4 s. A tree every second would double the
leaves and still need 5.1 s. Shorter rounds cost up to four Raft entries and witness requests a second, whatever the fleet's size,
and the log's cost above was measured with them. The margin is only 0.4 s, and the 2 s of failure detection is the term to cut next.

## Forks

A tree listed what was logged as one set of sequences, which is the mistake that ranges avoid everywhere else. A second branch added
no sequence, so the prover's binary search never found its leaves, and its seal digest was read from the first branch. A forked
robot's bundle did not verify, in just the case where a bundle matters most.

The first code remembered the branches' heads in memory and logged only their last segments. Storing ranges with their hashes would
not give the search a count that only grows. Trees now store levels: level n has the sequences that occur in more than n branches.
Whatever rises in any level is logged again, in all branches, one leaf per segment.

## Exports that race the registry

An export reads the registry, and then gets a roster that can be newer or older. An enrolment, a retirement or a finding in between
made an honest bundle contradict its own proofs, and the command exited 0.

| Option | Outcome |
|---|---|
| Take the roster first | Fails for a window that has not ended, whose roster must be newer than the data |
| Let the verifier tolerate differences | Any tolerance is also a forger's |
| Check the bundle, and export again | Chosen. The first retry reads a newer registry; later ones also take a new roster |

Without a witness the roster proves nothing, so a contradicted one is dropped and nothing waits. If five retries fail, or the
witnesses do not answer, the bundle is still written, since evidence must be exportable in an outage, and the command exits 3.

## Proofs of entries that the bundle lacks

Exports failed verification while robots filled holes. An outline has whole records, so it extends past its plan, and proofs are
requested for all of it. If it is then read again from another replica, whose records of a range that was sent twice end elsewhere,
it can shrink. Each path had to keep proofs and entries in step; now the finished answer drops the proofs that it does not need, by
the verifier's own test. That cause is from reading the code. On a machine with a load of over 100, the released build showed the
fault in one export of a run with 300 robots and power losses, and in none with 180, 60 or 45 robots.

## Lateness after archiving

`late_witness` compared a run's last leaf with the window. An archived block is read whole, so honest runs ended minutes later.

| Option | Outcome |
|---|---|
| Cut runs at export | Leaves existing bundles accused, and changes which anchors bound the times |
| Judge each leaf by its own receipt | The operator chooses the receipts of a chain that it logs late |
| Exempt leaves after the first anchor from after the window | Wrong: a forger omits the earlier leaves and receipts (`long-run-without-early-leaves`) |
| Require one prompt leaf at or after that anchor, and judge the others by their receipts | Chosen |

A presence seal from the end of an archived block really was witnessed late, so there the export changes: it takes the robot's head
in the shard tree from 5 s after the window, if that proves the same.

## A witness's outage

A range was proven only in the first checkpoint that met the cluster's threshold, which a witness that was down never cosigned.
Adding the latest checkpoint fails during a second outage, and dates honest data late. A linear search reads four records for each
second of the outage. So each record now lists the last size of each absent witness, which never decreases, and the skip list finds
a witness's next cosignature. Two relatives: a witness slower than 300 ms was never recorded, and an idle log never went back to a
witness that had returned.

## Ranges that were listed as logged without a leaf

In a fault run, three robots' exports exited 3 permanently. The first guess was a node with an empty disk, which had reported three
records as lost 0.2 s after its start. That was wrong: no later export met a lost record, and one had failed 30 s earlier. The bundles
lacked the leaves of 5, 17 and 3 entries, from just before another node restarted with a truncated data file.

The builder listed a stream's ranges, read their metadata, and marked all of the listed ranges as logged. A block that another reader
finds damaged in between is discarded, and the read omits it without an error. A unit test reproduces that; that it happened in the
run is inferred from the times. The builder now marks only what it has read, and skips a stream that lost part of that meanwhile.

The false report was a second fault: "I lack it" counted from any node of the caller's shard map, however stale. A replica now says so
only if it is up to date and has the caller's epoch. Third, only the loss of a shard's latest tree had anything logged again.

| Option for logging again | Outcome |
|---|---|
| Scan all trees in the background | Reads 13 months of records to find a rare fault |
| Remove the ranges from `logged` | The count that the search follows returns to its old value, so the new leaves are never found |
| Add a level, as for a fork | Hides a later real branch |
| The prover reports what is listed but unproven, and trees carry the number of the last one that logged again | Chosen. That number is the count's high part, so every search reads such a tree |

A loss is so noticed only by an export, and the range's witness time is that of this export.

## Duplicates

The log is append-only but not free of duplicates, so an operator can log a rewritten chain late. A witness that reads the leaves
refutes that ([rewritten-history-logged-again.md](../bugs/transparency/rewritten-history-logged-again.md)).

## A delayed request is no rollback

A paused leader's old request reached the witness after its successor's, and `cbb witness reports` accused the log for good.
Ignoring checkpoints that the witness had cosigned before would also hide a real rollback to such a state. The report is now
listed only until the log next gets a cosignature, which a rolled-back log cannot.
