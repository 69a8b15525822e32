# A cursor for the event stream

## The problem

A program that polled `cbb query` for collisions never saw an event that a robot uploaded late: the window of that event had
already been read. A poll of one second of 40 robots also cost 0.28 core-seconds. Triggers need the same stream, with a cursor that fits in the control state.

## The cursor

| Option | Result |
|---|---|
| The delivered ranges of each chain | Not built. It is exact, but has an entry for each of 6,000 robots, which fits no HTTP header |
| One index in the transparency log | Not built as such. One unreadable shard, or one range that only a dead node holds, would stop every other shard |
| An index, the position of each shard that is behind, and a few pending leaves | Built. The text has about 70 characters while nothing is behind |

The reader follows each shard's skip list of trees, and reads rounds only to turn a time into an index. The shard that
stores the rounds can therefore be unreachable.

The log is inexact in these ways:

| The log | The stream |
|---|---|
| Lists what one replica held, and does not list that range again when the robot resends it | Loads matches through the query's path, which saves them on a quorum. A range that nobody holds stays in the cursor, and is a gap after 60 s |
| Lists one branch of a fork at a time | Accepts a replica's scan only if that replica has the leaf's last hash |
| Logs a shard again after a lost tree | Delivers those events again |
| Lists archived ranges as logged without leaves, if the previous tree was unreadable | Waits for that tree, and reads the difference of the two trees' logged sets |
| Loses a tree, and with it the trees to which only that tree links | Reports the period |
| Uses indexes again after a restore or a rollback | Compares the origin and the era, reports the period, and returns to the last round before the cursor's time |
| Repeats a round's time while the leader's clock is unconfirmed | Searches twice, to reach the first round of that time |

## Memory

64 readers that read nothing took a node with `memory_mib = 1024` to 4,236 MiB, because each held one segment of 7 MB from each of six shards.

| Option | Result |
|---|---|
| A running slot of the queries for each batch | Not built. A batch can wait seconds for a silent replica, and would delay other readers and queries |
| One limit on the bytes that all readers hold | Not built. A few stalled readers would stop the others for minutes |
| Only spill files | Not built alone. 128 readers of 128 such shards would write 150 GB |
| A budget for each batch, spill files for what readers hold, and a fair pool for what they decode | Built. The peak is 457 MiB. The three parts were not measured apart |

A task reads the batches, as for a query's body. The connection polls its body only while it has room, so it could otherwise suspend a
batch that holds a part of the pool.

## Wrong guesses

- **A leaf is small enough to be the unit of a batch.** A leaf is 2.5 s of one chain, and an agent recorded 12,000 events of 1 kB within
  one. The test's reader was killed twice inside that batch, and its cursor never moved. A position now has a sequence, and a replica cuts a leaf by its summaries.
- **The `hlc` orders a batch by time.** A robot in its first boot had an `hlc` of 4. The order is still that of each chain, so it stayed.

## Measurements

All are of the development profile, in which the HTTP crate is not optimized, on a shared machine of 32 cores. The load was
`scenarios/steady.toml` at scale 0.03: 199 robots in 15 shards on three nodes, with 33,000 events/s, of which 2.3 were urgent.

| Method | Result |
|---|---|
| One reader, on and off in 8 alternating windows of 6 s | Useless. Without a reader the nodes used 0.41 to 0.76 cores, and the medians differed by less than that |
| 20 readers, in 4 alternating windows | Without a reader 0.93 cores (0.87 to 0.99). A type without matches 1.25 (1.16 to 1.34). `--urgent` 1.50 (1.45 to 1.62) |
| The same, for each reader | 1.7% and 3.1%. The second misses the target of 3%. The readers share decoded trees, so a lone reader costs somewhat more |
| 500 urgent events, from the agent's `saved` line to the line of `cbb tail`, with a load average of 135 | Median 1.89 s, p99 6.52 s, which misses the target of 5 s. The log's own delay was not recorded in this run |
| The same with a load average of 59 | Median 1.26 s, p99 2.25 s. The nodes' `cbb_log_max_delay_seconds` was 2.3 to 2.4, so the tree interval is nearly all of it |
| `peak.toml` at scale 0.02: 300 urgent events in 30 s, of an agent in the largest site, while 8.7 million events of backlog arrived at 250,000 to 440,000 a second. The load average reached 400 | Median 1.65 s, p99 3.44 s, at most 3.65 s, within the target of 5 s. The last seconds followed the storm. An earlier run, which did not record the storm's timing, had 1.88 s and 3.58 s |
| The same scenario after its storm, at 24,000 events/s: 20 readers of a type without matches, in 3 alternating windows of 5 s | Without a reader 0.90 cores (0.87 to 0.96), and with them 1.04 (1.01 to 1.06). That is 0.8% for each, within the target of 3%. The cost during a storm is not measured |

A profile with 80 readers was flat: no function of the project had more than 1.3%. Nothing was optimized. Full size and the release profile are not measured.

In the deterministic simulation, 200 ordinary and recovery seeds and 16 extended ones ran with three readers each. They checked 3.4 million
first deliveries, with 199 gaps and 94 delayed batches, and found no violation.

## An independent check

A model that wrote none of the stream checked the promises of the docs on clusters of three node processes. Scripts recorded each hash
that an agent reported as saved, and compared those with the lines of readers that had cursor files. Some readers got SIGKILL every 0.05 to 3 s.

| Case | Result |
|---|---|
| Four agents, while each node was killed, each was paused for 8 s, and all were restarted twice | Four readers with three filters missed none of their matches among 9,554 events, and printed no other. Three of the readers were killed 202 times in all |
| Backlog, a salvaged unsealed tail, and forks with shorter, longer and concurrent branches, also with a node down | None of 1,148 events was missing. A fork repeats its chain: one reader got 1,758 repeats of 910 events |
| Retention of payloads, then of entries | `redacted` events without `--field`. Otherwise one gap, once, with the sequences and exit status 3 |
| A rollback, then `cbb node import` of the later disks | Cursors from before the events, and an earlier `--from`, got all 40. A stream that started after the rollback got none |
| `curl` with `Last-Event-ID` on each node; roles; site scope across two moves; an administrator's cursor with a scoped token | As documented |
| A revoked token | The reader exited 1 after 0.4 s, without any later event |
| A reader that did not read 5,000 events of 4 kB | Another reader's delay was 1.2 to 2.0 s. The stalled reader got every event afterwards |
| A damaged cursor file, a closed pipe, a full disk | The cursor passed no unwritten event |

The import is no defect. Those events were saved before that stream started, and a stream promises the events that are saved after its start.

The finds were these:

- **SIGKILL left a partial line in an output file**, in 6 of 8 kills that were aimed at a batch of 4 MB. The next process continued that line. If the
  partial line is the batch's first, its event is then on no line that parses. `cbb tail` now ends the line first. It does not truncate a file that it does not own.
- **A rollback of only events is no gap for a cursor from before the snapshot**, in 5 of 5 runs without an archive. The reader missed 20 acknowledged
  events and printed nothing, although the robot's return had caused a `recorder_loss` finding. With an archive, or with a robot that had seen a later control state, the gap was reported.
  The cursor now counts the findings that it has passed, and a later `recorder_loss` that a robot's statement has caused is a gap with that reason.
- **An empty cursor file starts a new stream**, which the docs did not say. It stays so, because `mktemp` creates such a file and `cbb tail` never does.

The test `no_route_discloses_another_site` is as strict as before. It reads every other route to its end, and the stream until it has caught up, and it has one more query.
The check did not cover shard moves, restores, the gaps `absent` and `log_unreadable`, the Python iterator or the limits.
