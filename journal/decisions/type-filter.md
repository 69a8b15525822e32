# A type filter that skips records

## Problem

A query for one rare type over 200 robots and 10 s lists about 600 events. It transferred, decompressed and hashed all
330,000 entries of the window, because coverage, intervals and order were all derived from decoded entries.

## Design

The survey already has a summary of every record. A record is skipped if nothing depends on it:

| What depends on entries | What is kept |
|---|---|
| The listed events | Records whose summary has a selected type, and retained entries |
| Coverage | The two ends of the run, and both sides of every hole, restart, overflow or expiry. Nothing is skipped for a robot with a declared loss, a fork or a revoked key, or if no quorum holds it |
| Intervals | The summaries' anchors, and each receipt that is the tightest bound on its own entry, as data. No other receipt bounds any entry. A boot without an anchor, or with a clock anomaly, is read in full |
| Order | Records with an unmerged citation. Across skipped entries `hlc` orders, as it does across unselected robots |
| The last pose | Records at the start of the window, and the last earlier one with a pose |
| Context | A cited entry in a skipped record is read afterwards, outside the context budget |

A block whose summary passes the same test is skipped without reading its metadata. That hides its inner receipts, so an
interval can end later than in a full read.

The evaluation marks the entry after a skipped range as linked. A bundle has no such statement, since the holder of the
recorder's key could hide any event with it. So exports read everything, as do holds and the workbench, which relate entries.

## Measurements

Six nodes on one 8-core virtual machine held 200 robots of 150 events/s, one event in 500 of the rare type, and ingest had
stopped. Each figure is one run of 20 queries over 10 s. The machine's speed varied by a factor of 1.8 between runs, so the
export of the same question, which no change here affects much, is the yardstick. The first row and the last figure ran without a profiler.

| Version | Server CPU per query, ms | Per export, ms | Ratio |
|---|---|---|---|
| Every record is decoded | 1,203 and 834 | 1,306 and 994 | 0.92 and 0.84 |
| Skip records, but read those with an anchor or a tight receipt | 510 and 396 | 1,170 and 869 | 0.44 and 0.46 |
| Pass those bounds as data, and change threads less for small pages | 518 | 1,363 | 0.38 |
| Check and copy only the selected records of a block | 450 and 275 | 1,551 and 942 | 0.29 and 0.29 |

The goal of a tenth is missed. The guess that the kept receipts were most of the remaining work was wrong. What is left is
per robot: two replicas parse the summaries of about six blocks, a block on disk is read whole for one record, about ten
records are decoded for three matches, and each robot has its own call. Returning the matches with one replica's survey,
and taking the brackets and outer anchors from summaries too, would remove most of that.

Small records now come with the index lookup, and a search reads its candidates in batches. Six nodes ran the same fleet under
live ingest, alternately with a release build of 0.1.0.

| Server CPU, ms, three runs | 0.1.0 | Now | Ratio of medians |
|---|---|---|---|
| `query --type` | 1,145, 1,372, 1,110 | 461, 480, 377 | 0.40 |
| `search` | 534, 527, 451 | 272, 262, 314 | 0.52 |

The tenth is still missed. A run with 50 robots read about 24 records per robot where about 8 were expected, and the cause was not
found. Skipping also while the searching replica has entries in flight gave no measurable gain (514 ms in one run).

## Options that were not built

- **Decode only the headers of other records**, as outlines do. It still reads and transfers every record.
- **Skip in area selections.** Any pose can select a robot, and the line between two poses counts as visited.
- **Skip in small answers.** Below 20,000 entries, or if most records are needed, there is little to gain, and the server then prints the order that the bundle does.
