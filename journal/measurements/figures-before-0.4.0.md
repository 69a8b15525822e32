# Figures before the last commit of release 0.4.0

This is the text of [the performance page](../../docs/performance.md) before it was reduced to the figures of one commit. ce7bf18 is release 0.1.0, b6ae856 is 0.2.0 and bad920cf is 0.3.0.
"This release" means a commit from the development of 0.4.0.

Each table names its command and its hardware. "Current" figures are of release b6ae856 or builds shortly before it, and a table that names
release 0.1.0 has not been measured again since. The
[journal](../) has earlier runs, the commit of each run, and the gain of each change.

A run *qualifies* with a live acknowledgement p99 of at most 250 ms, an investigation p99 of at most 1 s and a simulator lag of at most 25 ms.

## Cost of the fixes since b6ae856

`cbb bench scenarios/peak.toml --scale 0.06` and `scripts/time-commands`, built with `--profile fast`, on a 32-core AMD EPYC virtual machine.
Cells give the median (range) of three alternating runs, each with a clean audit.

| Measure | fb4b1f94 | b6ae856 |
|---|---|---|
| Peak: events per server core-second | 391,000 (348,000 to 394,000) | 375,000 (333,000 to 390,000) |
| Peak: live p99 | 279 ms (256 to 283) | 487 ms (231 to 508) |
| Peak: median investigation | 158 ms (145 to 190) | 123 ms (90 to 135) |
| Peak: investigation p99 | 427 ms (330 to 496) | 342 ms (317 to 395) |
| `cbb export` of 208,000 events | 225 ms (197 to 227) | 211 ms (187 to 221) |
| Its size | 34.3 MiB | 33.8 MiB |
| Its citations that are only attested | 19,700 | 13,600 |
| `cbb verify` of it | 241 ms (214 to 242) | 159 ms (131 to 167) |
| CPU time of the whole run, with the simulator and its audits | 1,306 s (1,264 to 1,317) | 1,221 s (1,154 to 1,232) |

Only one of the six runs, of b6ae856, qualifies.

## Ingest

```sh
cargo build --profile fast --locked
target/fast/cbb bench scenarios/peak.toml --scale 0.1 --report peak.json
target/fast/cbb bench scenarios/steady.toml --set run.duration_s=10 --report steady.json
target/fast/cbb bench scenarios/steady-archive.toml --scale 0.25 --set run.duration_s=15 --report archive.json
```

Three nodes and the simulator share one disk and a 32-core AMD EPYC virtual machine, whose host had other load. Cells give the
median (range) of three runs that alternate between the versions, each with a clean audit. The idle scenario has six sites of 1,000 robots with
`emission.rate_hz = 0` and `movement.mobile = false`.

| Load | Measure | Current | Release 0.1.0 | Target |
|---|---|---|---|---|
| Peak, 38 to 40 million events | Events per server core-second | 263,000 (231,000 to 278,000) | 296,000 (267,000 to 328,000) | 1.6 times: **missed** |
| | Drain | 36 s (32 to 46) | 29 s (19 to 31) | |
| | Live p99 | 211 ms (182 to 303) | 2.1 s (1.9 to 2.2) | 250 ms: met in two runs |
| | Investigation median | 229 ms (223 to 260) | 191 ms (139 to 197) | |
| | Investigation p99 | 448 ms (411 to 930) | 1.3 s (1.2 to 1.4) | 1 s: met |
| | Stored bytes per event and copy | 164 (164 to 166) | 163 (161 to 163) | |
| | Peak memory of a node | 0.84 GB (0.82 to 0.98) | 0.89 GB (0.86 to 0.89) | 2 GiB: met |
| | Qualifying runs | Two | None | |
| Steady, 900,000 events/s offered | Events saved per second | 848,000 (843,000 to 861,000) | 902,000 (791,000 to 905,000) | 900,000: **missed** |
| | Server cores | 8.2 (7.2 to 8.5) | 9.4 (9.0 to 9.4) | 5: **missed** |
| | Events per server core-second | 103,000 (100,000 to 119,000) | 96,000 (88,000 to 96,000) | 1.7 times: **missed** |
| | Live p99 | 1.0 s (0.75 to 1.04) | 193 ms (166 to 2,884) | 150 ms: **missed** |
| | Stored bytes per event and copy | 237 (237 to 239) | 240 (237 to 240) | |
| | Qualifying runs | **None** | Two | |
| With the archive, 223,000 events/s | Events per server core-second | 59,200 (56,800 to 68,000) | 53,400 (42,800 to 55,400) | 1.8 times: **missed** |
| | Live p99 | 205 ms (156 to 1,540) | 180 ms (127 to 483) | 250 ms: met in two runs |
| | Stored bytes per event | 161.5 | 163.7 | No more: met |
| 6,000 idle robots | Server cores | 0.84 (0.70 to 2.10) | 1.27 (1.21 to 1.49) | A quarter: **missed** |

At the peak the current version keeps the latency limits, and drains more slowly for it. Under the steady load, which ran directly after the peak, it
fell behind in every run; the cause is not known. Its worst figures for the archive and for idle robots are from one run in which the host was saturated.

Run alone, with `--release` on a 32-core Intel Xeon, both versions sustain the steady load. In three alternating runs the current version took 7.2 to 7.5 cores with
a live p99 of 201 to 287 ms, and release 0.1.0 took 7.4 to 7.8 with 250 to 324 ms.

### Other loads

The same on an 8-core AMD EPYC virtual machine, built with `--release`. Cells give three alternating runs, in thousands of events per
server core-second unless they name a unit. The hardware's floor for a storm is about 800,000, with AVX-512.

| Scenario | Current | Release 0.1.0 |
|---|---|---|
| `peak.toml --scale 0.04` | 569, 516, 520; drained in 6.8 to 7.5 s | 519, 544, 497; in 7.5 to 8.8 s |
| Its live p99; investigation p99 | 135 to 137 ms; 184 to 207 ms | 131 to 133 ms; 151 to 188 ms |
| `peak-uneven.toml`: dense citations and a few very busy robots | 363, 333, 331; drained in 13 to 14 s | 210, 207, 202; in 60 to 62 s |
| `peak-incompressible.toml` | 189, 174, 154 | 188, 182, 176 |
| `peak-recorded.toml`, with real payloads; one run | 339 | Cannot run it |
| `steady.toml --scale 0.15` | 89, 81, 86; live p99 137 to 143 ms | 89, 76, 85; 130 to 141 ms |
| `parked.toml`: 6,000 robots at one event a second | 1.24, 1.16, 1.03 cores; 1,490 B per event and hot copy | 1.70, 1.68, 1.70 cores; 1,640 B |

A parked robot's event takes 481 B in the archive, and took 504 B in release 0.1.0.

### Light loads

`--profile fast` on a 32-core AMD EPYC virtual machine without AVX-512. Cells give the server cores of three alternating runs, each with a clean audit. The host was busy during the runs of the last row.

| `cbb bench scenarios/...` | With [shared ticks](../../docs/replication.md#from-socket-to-acknowledgement) | bad920cf | Target |
|---|---|---|---|
| `node-count.toml --set run.duration_s=8 --set servers.count=3` | 2.29, 2.23, 2.27 | 2.53, 2.51, 2.52 | |
| The same on 48 nodes | 4.72, 5.08, 4.58; live p99 184 ms | 6.21, 5.98, 6.28; 170 to 172 ms | 1.4 times three nodes: **missed** |
| Its busiest node, over the mean | 1.31 to 1.36 | 1.19 to 1.34 | 1.3: **missed** |
| `parked.toml --set run.duration_s=10` | 1.18, 0.94, 1.01; live p99 154 to 156 ms | 1.74, 1.56, 1.25; 133 ms | Half: **missed** |

### Overload

These runs shared a 32-core machine, and were built with `--profile fast`. The journal has [their setup](../decisions/credit.md#urgent-events-and-the-collapse).

| Load | Measured | Target |
|---|---|---|
| `uneven-overload.toml` for 25 s, with one urgent event in 10,000; two runs | Urgent events' p99 0.74 and 0.91 s; the worst 0.9 and 1.3 s | 1 s: met at the p99 |
| The same | Slices of 5 s after the onset: 235,000 to 339,000 events/s, and 92,000 to 311,000 | 80% of the best slice: **missed** |
| 1,500 robots, whose three nodes are suddenly limited to 6% of a core; four runs | 7,400, 19,400, 23,800 and 24,600 events/s from 30 to 60 s. One run had a slice of almost none before that | 3,000 in every run: met here, but one of 16 runs with another queue setting had 1,800 |

The following are one run each, on an 8-core machine that also ran the simulator, built with `--profile fast`. The journal has the
setups of [overload](../decisions/overload.md) and of [readers and faults](../decisions/scheduler.md).

| Load | Measured | Target |
|---|---|---|
| `overload.toml --scale 2`, for 25 s | 94,000, 140,000, 106,000, 174,000 and 382,000 events/s in its slices of 5 s; urgent events' p99 14 s | 90% of the best slice: **missed** |
| 150,000 events/s for five minutes, on three nodes that share a sixth of a core; [a development build on a loaded host](../bugs/replication/overload-collapse.md) | 16,000 to 73,000 events/s in slices of 5 s, without a decay; urgent events within 2 s | The same: **missed** |
| Six one-core nodes, twice the exports that they can answer, and node faults; two runs | Live p99 147 and 158 ms; investigation p99 53 and 44 s, with retries | Live p99 250 ms: met |
| A node killed, or paused, during `peak.toml --scale 0.05` | Live p99 152 ms; worst 235 and 258 ms | 250 ms and 1 s: met |

## Peers

The recorder runs a scenario. Its events are then read back and given to Kafka and ClickHouse, and the systems take turns on one otherwise
idle 8-core AMD EPYC machine. Each has three nodes and synced copies, except ClickHouse. Cells give the median (range) of three runs.

```sh
cargo build --release
pip install -r benchmarks/peers/requirements.txt
export KAFKA_HOME=/path/to/kafka
python benchmarks/peers/compare.py storm --cbb target/release/cbb scenarios/peak-one-site.toml --scale 0.05
python benchmarks/peers/compare.py steady --cbb target/release/cbb scenarios/steady-read.toml --scale 0.333
```

| Load | Recorder | Peer | Ratio; the target is 2 |
|---|---|---|---|
| A storm, in events per server core-second | 499,000 (459,000 to 501,000) | Kafka: 416,000 (415,000 to 432,000) | 1.2: **missed** |
| 2,013 TLS connections that send every 100 ms, in the same unit | 113,000 (110,000 to 129,000) | Kafka: 79,000 (71,000 to 82,000) | 1.4: **missed** |
| Their live p99 | 262 ms (170 to 324) | 198 ms (178 to 517) | |
| 40 robots and 30 s with `cbb export` | 124 ms (109 to 136) | ClickHouse: 153 ms (143 to 168) | 1.2: **missed** |
| The same as ordered rows, with `cbb query --format parquet` | 355 ms (338 to 384) | The same | 0.4: **missed** |

The recorder's CPU includes TLS, verification, indexes, stitching, the log, live segments of 15 events and one investigation a second.
In the storm, Kafka 4.0.2 gets only the payloads, from ten producers in zstd batches of 16 MiB, without TLS or a consumer. On the steady load it has TLS and
a consumer. ClickHouse 26.12 runs in the benchmark's process on one merged table sorted by robot and time, and returns its native format without a proof.
The [journal](../measurements/peers.md) has the tuning of both.

## Investigations

A standard investigation exports 40 robots and 30 s: about 180,000 events in 38 MB. [Many machines](#many-machines) has it during a storm.
Here three nodes, or six for the type filter, and the client share one 8-core virtual machine, built with `--profile fast`.
Ranges cover the medians of three runs. The linked entries have each setup.

| Command and input | Measured | Target |
|---|---|---|
| [`cbb export`](../decisions/streaming-exports.md) | 142 to 158 ms, and 0.47 to 0.51 server core-seconds. Release 0.1.0: 131 to 165 ms, and 0.45 to 0.56 | Half the latency and a fifth of the CPU: **missed** |
| The same with each node's API limited to 500 Mbit/s | 323 to 338 ms | |
| `POST /v1/export` | 156 to 192 ms. Release 0.1.0: 170 to 196 | No slower: met |
| `cbb export --all-context`, when a tenth of the events cite; when all do | 447 ms in one run; 1.3 to 1.6 s | |
| [`cbb query`](../decisions/parallel-mcap.md) as JSON, CSV, MCAP and Parquet | 348 to 377, 364 to 381, 365 to 408 and 431 to 443 ms | 1.5 times an export: **missed** |
| The bytes that it receives | The bundle's, within 3% | 1.3 times: met |
| [A zone](../decisions/presence-record.md) in a site of 4,000 robots against one of 400 | 1.4 to 1.5 times the latency; 1.7 to 1.8 times the CPU | 1.5 times: **missed** in CPU |
| [A zone at the robots' first start](../decisions/presence-at-first-start.md), in a site of 600 robots, against a later window; development build | 1.0 times the bytes per event; 1,450 to 1,560 ms of server CPU against 1,120 to 1,650 | 1.5 times: met in bytes and CPU |
| [One rare type](../decisions/type-filter.md), 200 robots and 10 s: `query --type`; `search` | 377 to 480; 262 to 314 ms of server CPU, which is 0.40 and 0.52 times that of release 0.1.0 | 0.1 times: **missed** |
| [A whole site](../decisions/query-memory.md) of 12.4 million events, as JSON Lines, Parquet or a timeline; one run each | 62 to 74 s, in 1.4 GiB of heap, 3.3 GiB with mapped pages, and up to 8.1 GB of temporary files | Bounded memory: met |

Release 0.1.0 took 198 ms for `cbb verify` of 209,000 events, 30 to 37 ms for `cbb explain`, and 214 ms to search for the first
100 events of a type (`scripts/time-commands target/fast/cbb`, on a shared, loaded 32-core AMD EPYC machine).

## Scans and tables

Three nodes on one loaded machine held 0.2 and 1.8 million JSON events of 400 B from 40 robots; the rare type is 0.1% of them. Figures are server CPU.
The entries on [scans](../decisions/one-scan.md#measurements) and [tables](../decisions/tables.md#measurements) have the setup.

| Measure | 0.2 million events | 1.8 million | Target |
|---|---|---|---|
| `cbb scan` with one selected field, per event | 10.2 µs | 7.1 µs | Half of the earlier `search --field`, which took 21 and 20 µs: met |
| `search --field` without a match, per event | 5.2 µs | 4.4 µs | No slower: met |
| `search --type` of the rare type, up to 100 matches | 455 ms | 517 ms | No slower than the earlier 250 to 290 ms: **missed** |
| A count of the rare type on a table, in DuckDB's CPU | 3.9 ms | 3.6 ms | A hundredth of the earlier `search --count`, which took 70 and 338 ms: **missed** at these sizes |

On 6.0 million events, DuckDB counted in 2.8 ms, and the earlier `search --count` took 830 ms, which is 300 times as much: met. Extrapolated linearly to a month of the steady
load, that is at most 18 core-minutes against 90 core-hours.

These runs had 135 robots in 15 sites and 24,000 events/s, with `--profile fast`, on a 32-core machine with 2 to 13 runnable threads for each core:

| Measure | Result | Target |
|---|---|---|
| Keeping a table of 0.1% of the events (`scripts/benchmark-tables CBB 0.02`); three pairs of runs, side by side | 34%, 36% and 63% more server CPU, which is about 4 ms for each row | 3%: **missed** |
| The busiest node's CPU in a scan of one field of 0.84 million events (`scripts/benchmark-scans CBB NODES 30 1`) | 2.3 to 3.0 s on three nodes, and 1.6 to 2.0 s on six. The scan took 1.7 to 2.6 s on both | Faster on more nodes: **not shown**, because all shared one machine |
| The live p99 of 100 other robots beside repeated scans of all those events; one run each | 209 ms on three nodes, and 221 ms without scans | 250 ms: met |

A table was at most 21 s behind under 15,000 events/s (target 60 s: met).

## Storage and archive

Unless they say otherwise, the tables of this section are of release 0.1.0. [Ingest](#ingest) has the current size and cost, and [Many machines](#many-machines) a pass at full size.
Three nodes with a directory archive on a shared, loaded 32-core AMD EPYC machine, built with `--profile fast`, one
run each. Sizes do not depend on that load; times and CPU do.

| B per event and copy | Hot | Archive | Target: zstd 3 in 64 KiB blocks + 32 |
|---|---|---|---|
| `steady.toml`, with indexes and proofs | 235, a miss | 168 | 172.5 |
| Real odometry, IMU and GPS, 400 B | 245 | 77 | 102 |
| Real laser scans, 2,105 B | 1,090 | 261 | 423 |

The recordings' rows are from `cargo run --release -p cbb-fleet-simulator --example cold_codec -- FILE.mcap`, which has no time anchors
and no log. They are of the current codec; the [journal](../decisions/typed-payloads.md) has five further recordings.

A pass by itself, `cbb archive run --all`, moved 4.1 million events in 4.3 s for 7.8 µs of CPU each. That is 950,000
events/s on three nodes, which leaves little margin over today's fleet; each further node archives its own shards.

`scripts/benchmark-cold-queries target/fast/cbb ROBOTS SECONDS ZONE` restarts all nodes before each command, and adds 30 ms
to each read of the archive:

| Site and history | 1,000 robots, 50 s | 50 robots, 42 s | 50 robots, 420 s | Target |
|---|---|---|---|---|
| Bundle of 40 robots and 30 s, 214,000 events | 0.93 s | 0.76 s | 1.15 s | 2 s |
| Bundle of one zone, 37,000 to 75,000 events | 1.02 s | 0.49 s | 0.88 s | 2 s |
| Search for a robot's rare types | 0.31 s | 0.33 s | 0.49 s | 2 s |
| Start of all nodes until ready, worst of 3 | 2.7 s | 2.5 s | 2.2 s | 5 s |
| A node's memory after the start | 63 MB | 68 MB | 109 MB | |

With 1,000 robots the current version takes 0.50, 0.70 and 0.23 s for the first three rows. No bundle has been timed with 13 months of the
transparency log, whose search can take it over 2 s (calculated).

One pass over 42 s of the 1,000 robots wrote objects of 108 to 118 MB, against a target of at least 64 MB.

The page claimed that the length of the history does not slow a search. That holds only for one robot's rare type: with bad920cf, a count over the fleet took 0.40 CPU-seconds for 150 s of history, and 0.92 for 620 s. On one store with 8 robots and the same 30 ms, a robot's rare type took 0.32 s
over both 40 and 396 days (`cargo run --release -p cbb-archive --example long_history`).

## Robots

These figures are of release 0.1.0.
They are from an otherwise idle 32-core AMD EPYC virtual machine. Payloads have 400 bytes and compress three
times. A range covers three runs.

```sh
scripts/integration-benchmarks build && scripts/integration-benchmarks robot
```

### A record call

Times are in µs. At 150 events/s the caller sleeps between calls; at 5,000 it spins. The C call wraps the Rust call.

| Route | Events/s | Median | p99 | Target p99 |
|---|---|---|---|---|
| C | 5,000 | 0.9–1.8 | 3.9–5.2 | 5: met in two runs |
| C | 150 | 9–20 | 24–51 | 5: missed |
| Socket | 150 | 66–187 | 240–1,115 | 100: missed |
| Without the library: reading 8 pages | 150 | 0.8–2.2 | 2.9–4.6 | |
| Without the library: a socket echo | 150 | 30–52 | 87–110 | |

The last rows show the cause of the misses: on this machine a core that sleeps loses its caches, and a wake-up costs about
50 µs. Measure on your robot's hardware.

### Resources at 150 events/s

| Measure | Value | Target |
|---|---|---|
| CPU of the embedded library | 1.0–1.4% of a core, with 98 wake-ups a second | 1%: missed in two runs |
| Flash written per day, extrapolated from 30 s, without the file system's journal | 6.0 GB; 7.9 GB offline; 20 GB with `sync_tail` | |
| Sent per day, without TLS | 2.2 GB | |
| Events lost in 50 simulated power cuts, with instant syncs | At most 14; 3 with `sync_tail` | |
| Replay of an unordered MCAP file with 2 GB of payloads, on a loaded machine | 3.4 s, in 44 MB of memory | |

### A capped uplink

`cbb bench scenarios/uplink.toml --report uplink.json`: 200 of 400 robots return with five minutes of backlog behind 500 Mbit/s.

| Measure | Value | Target |
|---|---|---|
| Drain | 26.6–27.3 s, 1.09–1.12 times the link's floor | 1.15: met |
| Live acknowledgement p99 | 266–279 ms | 500 ms: met |
| A complete answer about 40 robots and 30 s | 2.6–3.4 s, against a floor of 0.51 s | 1.5 times: missed |

The last figure includes the second over which the robots reconnect, and exporting the answer.

### Deferred payloads

One agent records 150 events/s and, for 30 s, 10 MB/s of incompressible frames. `cbb capture` then fetches all 300 MB over loopback. This is one run of
`bindings/python/benchmarks/deferred_costs.py`, with the test profile of this release, on a 32-core machine with a load of about 100 and the nodes' data in memory.

| Phase | Time from an event to its acknowledgement: median | p99 |
|---|---|---|
| Without frames | 78 ms | 135 ms |
| While the robot defers the frames | 74 ms | 133 ms |
| While it uploads them, for 3.8 s | 80 ms | 137 ms |

The agent's resident memory peaks at 344 MB. The export of the frames takes 1.9 s, and its verification 1.3 s. On a simulated link of 10 Mbit/s, a test of
the robot library requires a p99 below 250 ms while a capture fills the link.

## Workbench

```sh
cargo build --profile fast && npm --prefix web ci
PATH=$PWD/target/fast:$PATH node web/benchmarks/workbench.js
```

Over an emulated link of 100 Mbit/s and 40 ms, the first picture of 181,000 events takes 945 to 997 ms, in the medians of three runs on
8 cores; the worst load took 1,059 ms. The target is 1 s. The timeline has 2.4 MB.

The table is of release 0.1.0, whose timeline was uncompressed. Three nodes and headless Chromium 156 (1440 × 900, no GPU) share one 32-core AMD EPYC, so the network is loopback.
Each load has a new window and an empty browser cache. Figures are medians, with the worst in brackets.

| | Target | 181,000 events, 9 loads | 1,805,000 events, 6 loads* |
|---|---|---|---|
| Navigation to the first picture | 1 s; usable | 0.55 to 0.61 s in three runs (0.62) | 4.0 and 4.3 s in two runs (4.7) |
| Of which the timeline's request | | 0.24 to 0.28 s (0.29) | 3.5 and 3.7 s (4.0) |
| Time between frames while zooming and panning | Smooth | 16.7 ms (16.8) | 16.7 ms (16.8) |
| An event's 100 latest ancestors | 200 ms | 28 to 32 ms (34) | 37 and 118 ms (182) |
| The relation of two key events | 200 ms | 20 to 23 ms (71) | 33 and 83 ms (395, a miss) |
| The node's check of the proof, after the picture | | 0.47 to 0.52 s (0.54) | Not measured |
| Peak memory of the answering node* | 2 GiB | 0.74 GB | 1.37 GB |

\* With a `dev` build, on a shared machine under load.

## Exports

[Investigations](#investigations) has the current times for 180,000 events. These figures are of release 0.1.0.
`scripts/integration-benchmarks exports EVENT_COUNT`, for 40 robots, on a shared, loaded 32-core AMD EPYC machine, built
with `--profile fast`. Times are for the whole command, written to `/dev/null`: the median of five runs for 180,000
events, and one run for 1,800,000.

| Format | 180,000 events | From a bundle | Size | 1,800,000 events | From a bundle |
|---|---|---|---|---|---|
| `jsonl` | 379 ms | 348 ms | 186 MB | 4.1 s | 2.4 s |
| `csv` | 566 ms | 515 ms | 196 MB | 3.9 s | 2.3 s |
| `parquet` | 468 ms | 538 ms | 39 MB | 2.9 s | 3.0 s |
| `mcap` | 682 ms | 829 ms | 35 MB | 7.0 s | 6.0 s |
| `perfetto` | 243 ms | 324 ms | 44 MB | 2.5 s | 3.1 s |
| A verified Arrow table in Python | 282 ms (worst 978 ms) | | | 4.1 s | |

Python's median is within its target of 1.5 times the command line. With 1,800,000 events a node's peak memory was
1,464 MiB after `jsonl` and 1,566 MiB after all formats.

## Transparency log

These figures are of release 0.1.0.
Three nodes and the simulator on one 32-core AMD EPYC machine, built with `--profile fast`, under
`scenarios/steady.toml` at scale 0.5: 3,000 robots and 450,000 events/s.

```sh
scripts/measure-transparency target/fast/cbb 0.5    # one run, with one witness
```

| Figure | Measured | Target |
|---|---|---|
| Longest time from a receipt to its checkpoint | 2.3 s | 5 s |
| The same, over a SIGKILL and restart of each node in turn | 4.6 s | 5 s |
| Witnessed bundle of 40 robots and 30 s, 214,211 events | 34.8 MB, or 163 B per event | |
| Its log proofs, registry and manifest, beyond the compressed events | 0.6% | 25% |
| Its size per event, against the 210 B that robots sent per event | 77% | 125% |

The bundle has no cited context beyond the default budget. The roster and the proofs have a fixed cost, so a bundle of only
a few events exceeds 25%.

The log's cost is from three alternating runs of `cbb bench scenarios/steady.toml --scale 0.5 --set run.duration_s=20`,
without a witness, against a build whose `Transparency::start` starts no sequencer and no tree builder.

| Median (range) | Without the log | With it | Cost | Target |
|---|---|---|---|---|
| Events per core-second | 88,800 (87,300 to 94,400) | 87,400 (84,600 to 87,700) | 1.6% | 3% |
| Stored bytes per event | 235.5 (235.4 to 235.5) | 236.1 (236.0 to 236.1) | 0.25% | 3% |

The runs' CPU times vary by more than the target, so that median does not establish that the cost is below 3%.

**A witness that reads the leaves** was measured with this release, in the dev profile and without TLS, on a shared AMD EPYC machine. It got 10 minutes
of the log of 6,000 robots in 15 sites: 3,000 leaves and 4 checkpoints a second. The ranges are of three runs.

```sh
cargo run -p cbb-witness --example reading_benchmark -- /tmp/witness 10
```

| For each leaf | New | Logged again |
|---|---|---|
| CPU time, with the cosignatures | 6.6 to 6.9 µs, or 2% of a core | 47 to 54 µs, or 16% of a core |
| Received, with the rosters | 142 B, or 3.4 Mbit/s | 142 B |
| Statements, which the cluster stores | 8 B | 215 B |
| The witness's disk | 101 B, or 26 GB a day | None |

The process used 71 MB of memory.

## Event stream

These figures are of the development profile, on a machine that other work loaded. Three nodes ran `scenarios/steady.toml` at scale 0.03, which
is 33,000 events/s in 15 shards. Full size is not measured.

| Measure | Result |
|---|---|
| From the acknowledgement of an urgent event to its line in `cbb tail`, for 500 events | Median 1.3 s, p99 2.3 s. With four runnable threads for each core: median 1.9 s, p99 6.5 s |
| The nodes' CPU for a reader of a type that never occurs | 1.7% more, or 16 ms a second |
| The same for `--urgent`, with 2.3 matches a second | 3.1% more, or 29 ms a second |

During the storm of `peak.toml` at scale 0.02, with 250,000 to 440,000 events/s, 300 urgent events took a median of 1.7 s and a p99 of 3.4 s.

The CPU figures are a twentieth of the cost of 20 readers, which share the decoded trees. The delay is mostly the log's interval of 2 s between trees.

## Triggers and cases

A trigger with a window of 90 s that matches 90 events a second, in 15 sites of 10 zones, stops at 1,000 cases after about two hours. They hold 21 minutes of each site, and take
4.4 MB of the control state. The test `ninety_matches_a_second_give_bounded_cases_and_abort_no_pass_of_retention` of `cbb-cases` prints these figures.

The next figures are of the worse of two runs of 270 s: three nodes of a development build on one 32-core machine under a load average of up to 160, with the archive and the mirror in memory. The load was
`steady.toml` at `--scale 0.02`, 24,000 events/s, with about 90 emergency stops a second and rare collisions. Each had a trigger with `--before 20s --after 10s`.
The table has the cases whose window ended at least 30 s before the run did.

| Trigger | Cases | From the window's end to the bundle in both stores: least, median, most | Later than 30 s | Bundles in all |
|---|---|---|---|---|
| Collisions, `--radius 25` | 13 | 5.7 s, 9.4 s, 10.5 s | 0 | 135 MB |
| Emergency stops | 110 | 5.4 s, 12.0 s, 37.8 s | 3, which **misses** the target | 2.6 GB |

## Control plane

These figures are of release 0.1.0.
A simulation of 1,000 nodes and 1,000,000 robots in 1,041 sites and 8,864 shards, on one core of a shared, loaded
32-core AMD EPYC machine. Five voters run with the full registry; then all nodes run with the full shard map and one
robot per shard. Disks are in memory, and messages take 1 to 4 ms. Simulated times exclude processing, and the log's
rounds are built but not saved.

```sh
cargo bench --profile fast -p cbb-consensus --bench scale    # 30 GB of memory, 15 minutes
```

| Figure | Measured |
|---|---|
| State in each node's memory, with all enrolments still waiting for the log | 864 MB |
| Snapshot | 140 MB, encoded in 0.9 s |
| Processing at a node's start, with its disk or an empty one | 4.1 to 4.9 s |
| Enrolments applied by one node; committed by five voters that share one core | 12,000/s; 2,400 to 2,800/s |
| Slowest log round, with 4,432 shard roots, at one head a second | 103 ms; 2.5 s for a leader's first |
| A log head of 27 kB reaches all nodes | 24 ms simulated |
| Processing per node | 14 ms per second |
| Sent by the median node; by the busiest, without replies to tree submissions | 182 messages/s and 625 B/s; 3,786 messages/s and 5.5 MB/s |
| One placement plan | 19 to 45 ms |
| First commit after the leader's crash | 2.4 s simulated |
| 1,330 replicas of 50 dead nodes reassigned, without copying data | 2.1 s simulated after the grace period |
| Highest replica load over the mean; after those deaths | 1.07; 1.19 |

With 48 node processes on the same machine, and the 6,000 robots of `scenarios/steady.toml` at 2 events/s
(`cbb cluster start --nodes 48`, then `cbb sim` with `--set robots.emission.rate_hz=2`), the busiest node used 1.16 times
the mean CPU and the idlest 0.90, in one run. [Control plane](../../docs/control-plane.md#limits-of-scale) lists what would break next.

## Many machines

Servers are 4-core AMD EPYC virtual machines, whose virtual network takes about as much CPU as the node. Robots and investigators run on other
machines, with [`cbb sim --partition`](../../docs/simulator.md). Nodes have `clock_error_bound_ms = 20`, and the build is `--release` unless a table says otherwise. Clients have
`net.ipv4.tcp_rmem = 4096 4194304 33554432`; without that, an export over a round trip of 40 ms took five times as long on this network, whose packets have 60 kB.

### Full size

One run a row, each with a clean audit and a round trip of 40 ms between robots and servers. The worst hour ran with `--profile fast`, without an archive, and
with `queries.rate_hz = 4` for 52 s or more, which gives over 200 investigations. The large fleet's row is of release b6ae856.

| Load | Servers | Drain | Server CPU | Live p99; worst site's; worst | Investigation median; p99 |
|---|---|---|---|---|---|
| The worst hour, `peak.toml`: 309 million events of backlog | 48 | 23.8 s | 960 core-seconds | 203 ms; 211 ms; 981 ms | 0.43 s; 2.8 s |
| The same with `ingest.backlog_budget_mib = 3` | 48 | 40.8 s | 1,243 core-seconds | 190 ms; 199 ms; 570 ms | 0.56 s; 1.4 s |
| The default settings, and one of three failure domains loses power in the storm | 48 | 66.9 s | | 246 ms; 274 ms; 2.2 s | 0.78 s; 4.6 s |
| `large-fleet.toml`: 60,000 robots, 9,010,000 events/s | 75 | | 87 cores | 1.1 s; 11.8 s; 17.7 s | 3.3 s; 7.1 s |
| Target | | 45 s | 800 core-seconds | 250 ms; 250 ms | p99 1 s |

**None of these runs qualifies.** In the first row, the median investigation takes 0.86 s during the storm and 0.37 s after it, and the virtual network takes 54% of the servers' busy time.
The large fleet's servers were 80% to 94% busy. With release b6ae856, archiving the worst hour, 379 million entries in 57.7 GB, took 70 s and 1,817 core-seconds.

To see where a run's time goes, start `benchmarks/machines/sample.py PID --interface NAME --disk NAME > FILE` beside each node, and pass the simulator's report and those files to
`benchmarks/machines/summarize.py`. The [journal](../measurements/where-the-time-goes.md) has its tables for these runs.

### A storm on few servers

`peak.toml --scale 0.08` without added delay. Ranges cover three seeds, each with a clean audit.

| Cluster | Thousands of events per core-second | Live p99 | Investigation median | Investigation p99; the target is 1 s |
|---|---|---|---|---|
| Six servers | 286 to 354 | 150 to 156 ms | 352 to 401 ms | 573 to 938 ms |
| The same with one server killed, paused or emptied | 280 to 378 | 158 to 170 ms | 406 to 492 ms | 803 to 1,118 ms: **missed** with the pause |
| Three servers | 217 to 319 | 160 to 166 ms | 438 to 471 ms | 842 to 949 ms |
| Six servers, release 0.1.0 | 343 to 381 | 160 to 182 ms | 455 to 664 ms | 1,414 to 2,000 ms |

Without a storm, six servers answer 8 investigations a second with a p99 of 0.49 and 0.74 s, against 1.03 s for release 0.1.0. At 16 a second they are
slower than that release, with a p99 of 2.1 to 19 s against 1.9 to 5.4, and use 40% more CPU. The target of five times the release's rate is **missed**.

### A warehouse with its own nodes

Three nodes with 401 robots were cut off from five central nodes and the witness for 60 s, and all three lost power meanwhile. Every event was saved, and the
worst acknowledgement took 8 s. In two runs, an unwitnessed export during the cut took 6.8 to 10.2 s; one more had not finished after 13 s, when the power failed.
After the link returned, the same export took 2.0 and 2.8 s and was witnessed.

### An hour's soak

`scripts/soak`: three nodes on one 8-core machine record 29,500 events/s, with 83 faults, archiving, holds and 30 retention passes. A node's mean resident memory
in each ten minutes was 414, 622, 694, 741, 761 and 759 MiB, and at most 1.0 GiB. The live p99 was 123 ms and the worst 589 ms. Investigations took 88 ms, and 3.7 s at p99.
