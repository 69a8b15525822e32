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

## Options that were not built

- **Decode only the headers of other records**, as outlines do. It still reads and transfers every record.
- **Skip in area selections.** Any pose can select a robot, and the line between two poses counts as visited.
- **Skip in small answers.** Below 20,000 entries, or if most records are needed, there is little to gain, and the server then prints the order that the bundle does.
