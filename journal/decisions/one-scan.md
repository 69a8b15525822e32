# Search, count and scan as one operation

**Problem.** A search and a count were two routes beside the query's. Each replica dated every entry with `Candidates::estimate_time`, a hand-tuned
approximation that had to contain the query's interval, and judged tombstones with `ScanExpiry`. Four bug reports are of that approximation being too narrow or too wide
([scan-estimate-was-narrower-than-the-query.md](../bugs/search/scan-estimate-was-narrower-than-the-query.md), [search-ranked-by-midpoint.md](../bugs/search/search-ranked-by-midpoint.md), [forked-search-rank.md](../bugs/search/forked-search-rank.md), [exact-counts.md](../bugs/search/exact-counts.md)). A search read every block on two replicas, and a
count sent all uncertain matches through the coordinator. A list ended at 10,000 events, and ROS payloads could not be filtered.

## Options

| Option | Verdict |
|---|---|
| Cut the range into time slices, and run the query's window evaluation on each | Not built. An interval can differ between two slices if a boot has no anchor or a faulty clock, so an event at a boundary could appear twice or never. A window also costs about 11 ms per robot whatever its length, for its margins |
| Divide by sequences, and evaluate every candidate record | Exact, but a count would hash every payload where it decoded only headers |
| The same, and decide without an evaluation the records that are certainly inside the range | Chosen |

The coordinator asks a quorum for its ranges, and cuts them into tasks. A replica runs a task in stateless steps: its index chooses records, and the query's loader evaluates
them. No entry gets a time from anything else. The bounds of whole records, from the query's own `estimate_summary_times`, only skip records, or show that a record needs no verdict.

A task carries the last hash of each range that the quorum reported. A replica that lacks one can lack a branch of a fork, and refuses the task. If all refuse, the task is evaluated without an index.
So one replica's index suffices, where the search needed two.

**What stays.** Coverage still runs the query's evaluation only where the index shows an irregularity ([search-coverage.md](search-coverage.md)), and that search has its own test for a clean restart.
A search with a limit still needs `find_exact_prefix`, because its list is a causal sort.

## The decoder

`--field` and `--select` need single fields of ROS 1 and ROS 2 messages by definitions that are known only at run time. `cbb-convert` already parsed those definitions for MCAP, so the decoder is a walk of 200 lines
over that parser, which skips the other fields; no library was tried. Every format gives a field as JSON text, so the conditions are written once. A test compares it with `rosbags` on three real recordings.

An Arrow stream needs its schema first, and a JSON field has no declared type. Replicas therefore send JSON text, the coordinator only concatenates their messages, and the client chooses the types.
Typing on the coordinator would have meant decoding every batch there, and no keepalive before the first value.

## Measurements

Server CPU in ms of three nodes, built with `--profile fast`, less their idle CPU; the median of five runs. `cbb sim` recorded 30 s or 300 s of 40 robots at 150 events/s, with JSON payloads
of 400 B; 0.1% had the rare type, and a tenth cited. All of it was in the hot tier. The machine had three to six runnable threads for each core, so wall times mean little.
"Before" is aa3b9270, as the range of two sessions.

| Command | 0.2 million events: before | after | 1.8 million: before | after |
|---|---|---|---|---|
| `search --limit 100` | 309 to 483 | 432 | 401 to 488 | 424 |
| `search --type RARE --limit 100` | 249 to 260 | 455 | 256 to 293 | 517 |
| `search --type RARE --limit 1000` | 263 to 341 | 638 | 1,455 to 1,813 | 2,882 |
| `search --text`, no match | 366 to 391 | 284 | 3,058 to 3,189 | 1,702 |
| `search --field`, no match | 4,259 to 4,787 | 1,034 | 37,063 to 40,794 | 8,004 |
| `search --count` | 172 to 196 | 190 | 977 to 997 | 902 |
| `search --count --type RARE` | 82 to 89 | 113 | 290 to 336 | 355 |
| `scan --select FIELD --format arrow` | | 2,039 | | 12,906 |

**A list of scattered matches costs about twice as much as before.** The likely cause, which no profile has confirmed: each match is evaluated on its replica for its rank, and again on the
coordinator for the list. The replica could return its evaluated records, or the coordinator could skip the ranking when the index shows fewer candidates than the limit.

The code did not shrink: `cbb-query` grew by about 440 lines, of which about 300 are the rows of a scan and the lookup of schemas.

### More nodes, and live latency

`scripts/benchmark-scans` ran three clusters side by side, built with `--profile fast`, on a machine with about two runnable threads for each core. Each held 0.84 million events of 135 robots.
The payloads were not JSON, so the selected field was null in every row.

| Measure | Three nodes, first cluster | Three nodes, second cluster | Six nodes |
|---|---|---|---|
| The busiest node's CPU in three scans of one field | 2.2 to 2.8 s | 2.3 to 3.0 s | 1.6 to 2.0 s |
| The duration of those scans | 2.2 to 2.7 s | 1.7 to 2.6 s | 1.9 to 2.4 s |
| The live p99 of 100 other robots | 221 ms, without scans | 209 ms, beside a loop of scans with payloads | 203 ms, beside that loop |

The work spreads over the nodes, but one node, presumably the coordinator, kept about a quarter of it on six. The durations show nothing about separate machines, which were not run.
