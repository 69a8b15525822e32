# Time and order

[docs/time-and-order.md](../../docs/time-and-order.md) states the rules. This entry says why they are these, and compares
the two ways to order a result across the entries that it omits.

## Why not one clock

Robots boot in 1970, jump by months and work offline for 45 minutes, and their owner is an interested party. The prior
work below is taken from the project's survey of it; none of its figures was reproduced here.

| Prior work | What it gives | Why it is not enough | What this design does |
|---|---|---|---|
| Hybrid logical clocks (Kulkarni et al.) | One number that increases along every edge and stays near physical time | A smaller value does not imply an edge, and the robot chooses the value | `hlc` only helps to sort and to prune searches. It is never shown as proof of order or time |
| CockroachDB's use of them | A fixed maximum offset, beyond which a node shuts down | One fast clock spreads and outlasts its correction. A robot must keep recording | No interval, seal or retention rule depends on `hlc`. Its physical part is a lower bound from a beacon, not the wall clock |
| uhlc and Zenoh | Refuse a stamp that is over 500 ms ahead, and stamp the data again | Signed entries cannot be stamped again | The citation is always kept |
| TrueTime and ClockBound | An interval instead of an instant, widened by a drift bound | They assume a connected, honest host | Every entry has an interval, carried along the monotonic clock in both directions at 200 ppm |
| Roughtime | Signed, chained statements of time | Its radius is whole seconds | A beacon in the chain proves "not before", and a receipt "not after", without any robot clock |
| Merkle-CRDTs and other causal hash DAGs | Hash links are an unforgeable logical clock | A missing ancestor has no name, and catching up walks the DAG | A token names chain, boot, sequence and hash, so an absence has a name and replication uses ranges |
| Causal broadcast (Kleppmann and Howard), p2panda | Deliver an item after its predecessors | A wrecked robot's entries never arrive, and the order depends on arrival | Nothing waits for a target. A query sorts what it has, with a deterministic tie-break |
| Matrix | A claimed depth orders a DAG cheaply | A claimed depth of 2^63 - 1 broke rooms | Real edges override `hlc`, and a token beyond the year 2200 is not merged |

So hashes alone prove order, intervals locate a window, and `hlc` is a compact summary of the DAG for the parts that a
query does not read. [fault-testing.md](fault-testing.md) has the reason why robots now merge every plausible token.

## Order across omitted entries

A tells B, B tells C, and a query selects only A and C. The result must still list A's event first.

| Option | Method | Commit |
|---|---|---|
| `hlc` | An entry whose predecessor or target is not loaded waits for every loaded entry that could be its ancestor: one with no larger `hlc` and no later interval. Ingest flags citations along which `hlc` does not increase, and a query loads both ends of those | In place |
| Edge index | Read the stored citation digests of every robot of the site for the window. Each citation becomes an entry of an extra lane, and the same sort follows the real edges | 5499837, removed in b1401de |

Both answered the same `json` queries, of 40 robots and 30 s (174,000 events), on what `scenarios/investigation.toml` had
recorded: one site of 1,000 robots, so about 500,000 citations in the window. The figures are the medians of three
alternating rounds of four queries, with the range. The machine was shared and loaded, so CPU time says more than latency.

| Data | Option | Server CPU, ms | Latency, ms | Of that, reading edges | Sorting | Peak RSS, MB |
|---|---|---|---|---|---|---|
| Backlog | `hlc` | 997 (992 to 1,057) | 625 (551 to 810) | 0 | 92 | 359 |
| Backlog | Edge index | 1,847 (1,795 to 1,888) | 1,217 (1,081 to 1,457) | 124 | 652 | 547 |
| Live | `hlc` | 1,252 (1,215 to 1,308) | 718 (543 to 904) | 0 | 86 | 408 |
| Live | Edge index | 4,092 (3,972 to 4,115) | 2,103 (1,717 to 2,145) | 612 | 722 | 682 |

Live data costs more because its metadata is in records of 15 entries. One edge-ordered answer of 60,267 events was
checked, and listed no event before one that it cites; the simulator's audit of indirect paths ran only with `hlc`.

`hlc` stays. Its cost follows the result, and the edge index's follows the site. The index is also less complete: it misses a
path through a robot that has not uploaded yet, or through another site, and `hlc` carries both. A compacter index
would shrink the reading, but not the sort. In its favour, the index trusts no value that a robot chose, and delays no
entry for an ancestor that it merely could have.

`cbb explain` needs the path itself, so it does walk the edge index, backwards from one event, and stops where `hlc` shows
that it has passed the other.
