# Tables

**Problem.** A question about a month reads every block that has the type, on every repetition. Analysts need rare types as files that their own tools read, current to
a minute, with late backlog exactly once, and with retention.

## Options

| Option | Verdict |
|---|---|
| Scan each hour again until it is complete | Not built. One robot that is offline keeps every hour incomplete, so the cost grows with the fleet's worst robot |
| Keep the scanned sequences of each stream, and scan the difference | Not built. It needs a quorum's ranges of every robot in each round, and a second progress record that forks and rollbacks can contradict |
| Append the event stream to files | Not built. The stream delivers at least once, has no history before its log, and gives no coverage |
| Scan the present and the history by time, let the event stream name late spans, and add rows by hash | Chosen |

Every row comes from the scan, so a table has no rules of its own for time, sites or coverage. The stream only says where to scan again. A row's two intervals both contain its true time,
so the files that can already have it are those whose bounds overlap it. This makes every step idempotent, and a writer needs no lease: the manifest is a hint, and the hourly
comparison of file sizes finds what a paused predecessor has overwritten.

There is no compaction. The last file of a date is rewritten in each round until it has 32,768 rows or 8 MiB, so a date has few files and a reader never sees a row twice.
Iceberg or Delta would give snapshots across files, at the price of a catalog and a large dependency; plain Hive directories are read by every engine.

`--with-retained` repeats one rule of the evaluation: a loss ends a retained value until it is confirmed. The evaluation decides that once per window, and a table needs it for each row.

## The fence

A writer that was paused between the check of its role and its upload could put back an expired row, until the next hourly comparison of sizes.

| Option | Verdict |
|---|---|
| Conditional writes | Not built. `object_store` has none for a directory, and a file's version does not cover a new file |
| Check again after the write, and repair | Not built. The row is visible until then, and for an hour if the writer crashes or loses its role first |
| Upload under a staging name, confirm the expiry set, rename; the enforcing writer deletes staged files | Chosen. It costs a confirmation by Raft and a rename for each file, and a listing for each round |

## Measurements

The tables were written by a development build, on a machine with about six runnable threads for each core.

| Measure | Result |
|---|---|
| DuckDB's CPU for a count of the rare type, on the histories of [one-scan.md](one-scan.md); median of 21 in one process | 3.9 ms for 211 rows, and 3.6 ms for 1,816. `search --count` of bad920cf took 70 and 338 ms of server CPU, which is 18 and 95 times as much |
| Server CPU to fill in those histories | 0.8 and 5.2 s |
| Server CPU in 60 s of 100 robots at 150 events/s, without and with a table of 0.1% of them; one run each, side by side | 19.6 and 22.3 s. The table ended with the 1,513 rows that a count found |
| The largest age of the scanned time in that run | 21 s |

The upkeep is about 3 ms for each row, against a target of 0.65. A row's whole record is evaluated for the event stream, for the scan, and again with the cited targets if any row of the step cites.

### A larger history

bad920cf recorded 6.0 million events of 40 robots at 1,500 events/s, and a build with `--profile fast` then filled a table from the same disks. Both counted 5,952 events.
`search --count` took 800 to 940 ms of server CPU, with a median of 830. DuckDB took a median of 2.8 ms in 21 runs, and at worst 61 ms. Polars read the table and a scan's Arrow file with the same row count.

### Three attempts at the upkeep

`scripts/benchmark-tables` ran at scale 0.02, which gives 135 robots in 15 sites, with `--profile fast`. The seven variants of each run were side by side, on a machine with up to 13 runnable threads
for each core. Commit 9939dba1 has the three switches. Every table of the two rare types ended with 1,572 to 1,577 rows; the runs recorded slightly different numbers of events.

| Server CPU in 60 s, and what the table adds | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| No table | 16.2 s | 18.7 s | 10.4 s |
| A table of a type that never occurs | 9% | 13% | 27% |
| A table of 0.1% of the events | 36% | 34% | 63% |
| 1. Load the cited targets into the step's first evaluation | 34% | 29% | 57% |
| 2. Let the stream skip each leaf that the index dates after the scanned time | 28% | 24% | 84% |
| 3. A round every 30 s in place of 15 s | 34% | 26% | 70% |
| All three | 17% | 19% | 41% |

The earlier 14% was a wrong guide: a development build and one site made the share look small. The load changed during run 3, and its single attempts disagree with the other runs.

No saving for each row can reach 3% at this size, because a table without rows already costs 9% or more. Each round still reads every leaf of the log, decides every robot's coverage, and lists and writes each site's manifest.
Those costs were not profiled. A profile of a table with rows had most of its added time in reading, decompressing and hashing whole records. The target probably needs rows that the coordinator extracts while it verifies a segment.

None of the three is kept. Attempts 1 and 3 each gain about as little as the runs vary, and attempt 3 doubles the table's age. Attempt 2 gains most, but the stream's evaluation also saves an entry that only one replica holds.
Without that, a table can miss a fork's branch that reaches its second replica only after the scan, and no fault test covers this case yet.

## Limits

- Each late event costs a scan of its robot's span. A robot that is never sealed has its span scanned about 44 times in 30 days.
- One node writes a site, so filling in a long history is bounded by that node's encoding, though all replicas scan.
