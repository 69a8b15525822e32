# Witnessed history that was rewritten and logged again verified

**Found by.** A comparison of the documents' promises, by a model. The README said that such a history fails, and the threat
model accepted the vectors `resigned-and-logged-late` and `resigned-as-late-upload`.

**Cause.** The log is append-only, but not free of duplicates. An operator with the robot's key can append leaves for a rewritten
chain, have them cosigned, and export only those.

## No rule on the bundle can fix it

We tried requiring a link to the robot's head in a tree that was witnessed within a minute after the window. Three honest
exports from b6ae856, on three nodes with one witness and one robot, show whether such a tree exists:

| During the 70 s after the window | Trees in that minute | First witnessed after | Labels |
|---|---|---|---|
| Nothing unusual | 8 | 5 s | None |
| The robot was offline, and the witness ran | 0 | 73 s | `late_roster`, `late_witness` |
| The robot uploaded, and the witness was down | 30 | 71 s | `late_roster`, `late_witness` |

A verifier must accept the third export, and a forger builds the same thing. The true entries are earlier in the log, but a bundle has
those only as the opaque hashes of an inclusion path. So the witness must read the leaves. The options below were compared on paper, except where there are numbers.

## What the witness keeps

| Option | Outcome |
|---|---|
| Refuse a checkpoint with an overlapping leaf | Resent segments, forks and lost trees overlap honestly, and would stop the log |
| Only each chain's logged ranges | A few megabytes. But after a restore or a lost tree the cluster has no proof of the first leaf, so honest exports fail for good |
| Also each leaf's last hash | The relogged leaves end elsewhere, and their seals and receipts would be unbound |
| Every first leaf, which it supplies in a signed statement | Chosen. 101 B per leaf, or 26 GB a day for 6,000 robots. The old files can be deleted, which falls back to the second option |

Keeping whole leaves also made reading idempotent: a leaf that equals the stored one is still the first. So the witness stores no verdicts, and a new leader or
a restored log simply sends entries again. Statements name entries by hash for the same reason. One signature for each entry was simpler than a tree of
verdicts, and discloses nothing about other sites in a bundle.

CPU time with `reading_benchmark` (10 minutes of log, dev profile, three runs): 6.6 to 6.9 µs per new leaf, cosignatures and syncs included, and
47 to 54 µs per leaf that is logged again. Nothing was tuned.

## Where the cluster keeps the statements

A history of their own would have needed a control command, and a search after a restore. Inside the records of cosignatures they survive
with those. The cost is that a record waits for them, at most 2 s and not during a catch-up, and that an idle log grows by a round to record late ones.

The first design waited for an unavailable tree. One cut-off warehouse would then have stopped every site's exports. After 8 s the tree stays unread, and an
export has its ranges logged again. An operator can use that to withhold a tree, so later statements carry the time of the last gap, and the verifier labels windows from before it.

The boundary of unchecked history was first the witness's position at its first reading. An operator could then have delayed that until after the crash.
It is now fixed by the first cosignature of a reading witness.

An unreadable record of cosignatures resets the readings, which the first design overlooked. An absent witness then dropped out of them, and the search for an entry's statement,
which assumes that they only grow, could find a later `Unread` in place of the first statement. A test of an absent witness failed 10 runs of 14. An export now also searches the first four
records that the witness cosigned after the entry. A witness that needed more records to catch up is not found in this way.

## Overlap was not enough

The first design rejected only a second leaf for a sequence. Three forgeries need none:

| Forgery | Fix |
|---|---|
| One new leaf after the rewritten entries, since its hash commits to them | Every sequence of a run needs its own first leaf, and so do the last seal and the receipts |
| The window recorded again at unused sequences | The log gives each leaf's latest beacon. The witness states the latest at a lower sequence, which bounds a run's start |
| A new seal that says that the robot has long been in another zone | The witness would need zones and poses to refute it. Instead a seal from over a minute after the window cannot stand for entries, and the exporter adds those |

The last one makes exports of an area larger after an outage. Receipts cannot replace the beacons: an honest backlog is also received after the window.
Still open, and labelled: a robot that logged no beacon since the window's start, and entries on another chain of the robot.

## Rosters

Accepting only the first roster after the window needs no parsing, but rejects a backdated enrolment. Requiring each roster to extend the last rejects every export after a
restore that lost a robot. So the witness keeps facts with periods, and states the periods that a roster contradicts. The exporter then calls its registry unconfirmed, and
the verifier names the robots. A change may reach back 10 s, since its time is taken before its commit.

## Tests

`crates/node/witness/tests/first_version` logs the published vectors again with a real witness. `plain_key_of_the_same_witness_accepts_the_forgeries` shows that only the
statements reject them. `transparency/leaf_reading.rs` has the upgrade, a restore and late seals on a cluster.

## Independent check

A model that wrote none of this ran three nodes, agents and `cbb witness serve` as processes. It recorded each event's request and response times, and gave
each export, of the site and mostly also of one zone, to both verifiers.

| Case | Result |
|---|---|
| Uploads 70 s late; the witness down for 70 s, with a node's restart | Verified, with `late_witness` |
| Ten kills of a node and of the witness while robots record | 20 of 20 verified, with no report and no finding |
| A reported fork: hot, archived and restored | 38 of 38 verified |
| Retention of a type and of all entries, and then a restore | 32 of 32 verified. No pass ended inside a leaf |
| A restore, after which a copy of the spool uploads the same entries | Verified as `first` |
| A restore, after which a clone uploads other entries for the same window | Both verifiers rejected all three exports, and the log continued |
| The directory of a witness of 0.1.0, upgraded as the manual says | Verified with both trust roots |
| A restore while robots run | [Failed](../recovery/restore-cut-a-first-leaf.md), and is fixed |

Several witnesses, deleted blocks and a log of over 1,024 entries were not tried.
