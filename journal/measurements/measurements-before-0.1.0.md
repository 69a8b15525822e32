# Measurements before release 0.1.0

These runs were made while the first release was being built, on commits whose ingest and export paths have since been
replaced. "Current" means the commit that a table names.

## Ingest

```sh
cargo build --profile fast
target/fast/cbb bench scenarios/peak.toml --scale 0.05 --report peak.json
target/fast/cbb bench scenarios/steady.toml --report steady.json
target/fast/cbb bench scenarios/peak-incompressible.toml --scale 0.02 --report incompressible.json
```

Three nodes and the simulator share a 32-core AMD EPYC virtual machine without AVX-512, and one disk (1.5 to 2.1 GB/s
over 1 GiB). Its host had other load. Every run had the final audit. Peak cells give the median (range) of three runs of
20 million events, alternating with [the baseline](baseline.md). Steady cells are from one run of 30 s.

| Measure | Target | Current (`dcc5204`) | Baseline (`ca947bb`) |
|---|---|---|---|
| Peak: events per server core-second | 500,000: **missed** | 298,000 (247,000 to 360,000) | 260,000 (201,000 to 265,000) |
| Peak: drain | | 9.0 s (8.3 to 12.4) | 12.7 s (12.4 to 13.5) |
| Peak: live acknowledgement p99 | 250 ms: **missed** in one run | 160 ms (129 to 557) | 150 ms (137 to 152) |
| Peak: query p99 | 500 ms: **missed** in one run | 248 ms (134 to 647) | 440 ms (380 to 592) |
| Peak: simulator lag p99 | 25 ms: **missed** in one run | 18 ms (6.5 to 162) | 7.4 ms (4.9 to 11) |
| Peak: resident memory of a node | 2 GiB: met | 0.64 GB (0.63 to 0.68) | 2.85 GB (2.84 to 2.96) |
| Peak: audit | | Passed in all three | Passed in all three |
| Steady: events saved per second | 900,000: **missed** | 652,000 on 7.6 cores | 742,000 on 11.0 cores |
| Steady: events per server core-second | | 86,000 | 68,000 |
| Steady: live acknowledgement p99 | 150 ms: **missed** | 16 s | 11 s |
| Steady: resident memory of a node | 2 GiB: met | 1.8 GB | 4.0 GB |
| Steady: audit of 31.6 million events | | Passed | Failed on one export |

One current peak run, that of 247,000, has all three latency misses and does not qualify; the other five do. The median
gain of 14% is smaller than either commit's range. **Neither commit sustained the steady load for 30 s here.** The cores
were not saturated, and the cause was not isolated.

| Payloads at scale 0.02, one qualifying run each | Events per core-second | Drain | Live p99 | Stored bytes per event and copy |
|---|---|---|---|---|
| `peak.toml` | 360,000 | 7.1 s | 123 ms | 160 |
| `peak-incompressible.toml` | 234,000 | 12.6 s | 125 ms | 423 |

### A larger storm on a slower disk

```sh
cargo build --release
target/release/cbb bench scenarios/peak.toml --scale 0.1 --report peak.json
target/release/cbb bench scenarios/steady.toml --set run.duration_s=10 --report steady.json
```

Three nodes and the simulator share a 32-core AMD EPYC virtual machine without AVX-512, and one disk (1.2 to 1.7 GB/s
in a short test). Its host was busy. The full peak needs 170 GB of disk, so it runs at a tenth: 38 million events.
Cells give the median (range) of three runs, alternating with commit `ca947bb`, one of whose steady runs did not finish.
One current run of each scenario had the final audit, and passed it; the others skipped it.

| Measure | Target | Current, before `dcc5204` | `ca947bb` |
|---|---|---|---|
| Peak: events per server core-second | 500,000: **missed** | 207,000 (203,000 to 268,000) | 187,000 (175,000 to 246,000) |
| Peak: drain | 1.25 times the disk's 12 to 17 s: **missed** in two runs | 35 s (14 to 36) | 28 s (28 to 29) |
| Peak: live acknowledgement p99 | 250 ms: **missed** | 2.2 s (0.9 to 2.3) | 1.6 s (1.5 to 1.9) |
| Peak: resident memory of a node | 2 GiB: met | 1.05 GB (0.99 to 1.06) | 4.3 GB (4.1 to 4.4) |
| Steady, 900,000 events/s: server cores | 6: **missed** | 10.0 (9.6 to 10.2) | Saved only half of the load |
| Steady: events per server core-second | | 91,000 (90,000 to 93,000) | 39,000 and 66,000 |
| Steady: live acknowledgement p99 | 150 ms: **missed** | 389 ms (279 ms to 3.5 s) | 13 and 25 s |
| Stored bytes per event and copy: peak; steady | | 165; 238 | |

None of these peak runs qualifies: all broke the limit on live latency, and the current ones also that on simulator lag.
The disk slowed to about 0.3 GB/s after 13 GB, and live traffic and queries then cost CPU for longer. So the gain at
the peak is within the noise of this host.

### A quiet host, overload and floors

The same type of machine on a quiet host, in the `fast` profile, without the final audit, one run each:

| Measure | Result |
|---|---|
| Peak at scale 0.1 (`8196587`) | 314,000 events per core-second; drained in 11.1 s, 1.2 times the disk's limit; live p99 160 ms; simulator lag 26 ms, just over its limit |
| Steady (`8196587`) | 9.6 cores; live p99 166 ms |
| Steady at scale 0.05 | 0.86 cores; live p99 124 ms; urgent p99 17 ms (target 25: met) |
| 6,000 idle robots beside 15 busy controllers | 1.6 cores; 380 MB a node |
| The same, all cut off for 1 s at once | About 7 core-seconds more; events recorded while recovering were saved within 0.3 s |

**Overload misses its target** of 90% goodput. Nodes on one core each (`--set servers.cores=1`) sustain 315,000
events/s. Offered three times that, they refuse with retry times, and goodput falls from 359,000 to 111,000 events/s
within 25 s.

The calculated floors are 725,000 events per core-second at the peak and 3.4 cores steady. They assume AVX-512, and leave
out indexing, stitching and queries. The quiet host reaches 43% and 35% of them. Verification is a quarter to a third of
the CPU; most of the rest is the kernel's TCP, thread wake-ups and cache misses (`journal/decisions/ingest-speed.md`).
A longer seal interval saves the most CPU (`journal/decisions/seal-interval.md`).

## Investigations

Three nodes and the simulator on one 32-core AMD EPYC machine, built with `--profile fast`, with a clean audit. The
bundles have the default [context](../../docs/queries.md#context).

```sh
scripts/time-commands target/fast/cbb    # scenarios/investigation.toml, then each command on its data
cbb bench scenarios/peak.toml --scale 0.1 --report peak.json
cbb bench scenarios/dangling.toml --scale 0.3 --set robots.citations.share=1 --set robots.citations.count=6 \
  --set robots.payload.size_bytes=16 --report dangling.json
```

| Figure | Measured | Target |
|---|---|---|
| Bundle of 180,000 to 235,000 events, in a site of 1,000 robots under live load; one run at 1e28d6b | Median 295 ms, p99 465 ms: missed | Median 150 ms |
| The same on a busy host without AVX-512; one run at 66e2df1 | Median 336 ms, p99 511 ms: missed | Median 150 ms |
| Bundle in the storm, on the minutes being ingested; two runs on a quiet host | Median 190 and 201 ms; p99 249 and 318 ms | p99 500 ms |
| The same on a busy host without AVX-512; three runs of a release build | p99 562 to 1,574 ms: missed | p99 500 ms |
| Zone bundle in a site of 4,000 robots against one of 400; one run each on that host | 926 against 211 ms, 4.4 times: missed | 1.5 times |
| Peak RSS of a node under those investigations | 1.15 GB | 2 GiB |
| Peak RSS with 33 million citations pending | 839 MB | 2 GiB |

An export costs the nodes 0.6 to 0.8 core-seconds for backlog and 1.1 to 1.3 for live data, measured on a loaded machine. That CPU
time is the cause of the miss; see [the journal](../decisions/query-speed.md).

Every robot that was elsewhere adds an index search, seals and their log proofs to a zone bundle. The run with 4,000 robots
also had ten times the ingest, and its live acknowledgement p99 was 2.6 s.

The commands below ran without ingest, on 14.9 million events kept on tmpfs, on a shared and loaded machine. Each figure is
the median of three runs, or one run where it exceeds a second.

| Command | Input | Time |
|---|---|---|
| `cbb export` | 40 robots and 30 s of backlog: 208,844 events, 34 MiB | 134 ms |
| `cbb verify` | That bundle; the target is 300 ms | 198 ms |
| `cbb query` as `json`, `jsonl`, `table` | The same selection, 211 MB of JSON | 373, 345, 321 ms |
| `cbb query --bundle`; `cbb query --all-context` | The same | 447 ms; 1.2 s |
| `cbb query` | Ten years of one robot, 34 MB of JSON | 114 ms |
| `cbb query` | The coverage of one zone among 1,000 robots, without events | 68 ms |
| `cbb query` | 30 s of the whole site, streamed in slices: 4.5 GB | 23 s |
| `cbb query` | Ten years of the whole site, one rare type; `cbb search` is the fast way | 20 s |
| `cbb explain` | Ancestors; a path over 30 s; no path. The target is 200 ms | 30; 34; 37 ms |
| `cbb search` | The first 100 of a type; a text that no payload has | 214 ms; 2.0 s |
| `cbb findings`, `status`, `robot list`, `site list`, `log status`, `audit` | | 22 to 64 ms |

An incident behind [a capped uplink](figures-before-0.4.0.md#a-capped-uplink) is below.

## Many machines

Servers are 4-core AMD EPYC virtual machines, unless stated. Robots run on other machines, with
[`cbb sim --partition`](../../docs/simulator.md). A machine's link gave 90 to 340 MB/s, and its disk 0.6 to 2.5 GB/s. The build is
`--profile fast`, with `clock_error_bound_ms = 40` because the machines had no time service, and higher HTTP limits
for the audit. Each column or row is one measured run with a clean audit; nothing is extrapolated.
[The journal](many-machines.md) has the runs that failed.

### The worst hour

`peak.toml` at full size: 6,000 robots and a backlog of 309 million events, on 48 servers and 24 robot machines.

| Measure | Target | No fault | One server loses power, and another is then emptied |
|---|---|---|---|
| Drain | 60 s: met | 58.6 s | 47.6 s |
| Server cores | 48: met | 34.3 | 36.4 |
| Events per server core-second | | 180,000 | 203,000 |
| Live acknowledgement p99; worst | 250 ms: met | 209 ms; 7.4 s | 205 ms; 4.2 s |
| Investigation median; p99 | 1 s: **missed** | 1.4 s; 5.6 s | 1.05 s; 5.1 s |

The worst site's live p99 was 1.7 s in the run with faults. A node's peak memory was 1.11 GB.

### Scaling

`steady.toml` with 400 robots per server, and `large-fleet.toml` for 60 s on 150 servers.

| Servers | Events/s | Per core-second | Busiest node over the mean | Live p99 | Investigation median; p99 |
|---|---|---|---|---|---|
| 3 | 180,000 | 70,000 | 1.13 | 170 ms | 0.9 s; 2.0 s |
| 12 | 717,000 | 80,800 | 1.12 | 299 ms | 1.4 s; 5.0 s |
| 48 | 2,870,000 | 80,200 | 1.29 | 160 ms | 1.5 s; 4.0 s |
| 150 | 9,020,000 | 76,000 | 1.37 | 328 ms (worst 61 s) | 2.0 s; 7.6 s |

Throughput is linear and the load is within 1.5 times the mean, as targeted. Query latency is **not flat** from 3 to 12
servers: a 30 MB bundle then crosses two links instead of one.

| Other run | Result |
|---|---|
| Six nodes added to twelve under load | Live p99 315 ms, worst 2.3 s. The new nodes ended with 2.8 to 3.0 GB, the others with 3.1 to 3.6 |
| 6,000 robots on 186 machines with real skew of up to 2 s, jumps of +1 h and -10 min, 15 ms delay, 0.5% loss and two cuts; twelve 8-core servers | 902,000 events/s and no finding. Live p99 150 to 196 ms outside the cuts |
| 1,000 partitions on 20 machines, at scale 0.2 | 581,879 citations between partitions; live p99 143 ms |
| Power loss, partition, one-way partition and pause among three 8-core servers at 136,000 events/s | Live p99 909 ms, worst 1.13 s |

### Soak

`scripts/soak` for one hour on an 8-core machine: 24,000 events/s with the archive on, 83 random faults and 86 million events.

| Measure | Over the hour |
|---|---|
| Live acknowledgement p99 | 117 ms, flat; worst 233 ms |
| Investigation median; p99 | 152 ms; 1.75 s |
| Open files of a node | 221 to 239, flat |
| Disk of a node | 0.94 to 1.26 GB, flat |
| Highest resident memory in ten minutes | From 0.94 GiB to between 1.15 and 1.31: **not flat** |

## Archive

Three nodes with a directory archive on a shared, loaded 32-core AMD EPYC machine, `--profile fast`, one run each.

| `cbb bench scenarios/steady-archive.toml --scale 0.1 --set run.duration_s=30` | Without its `archive` table | As it is |
|---|---|---|
| Events per core-second | 63,900 | 34,000 |
| Live acknowledgement p99 | 166 ms | 145 ms |
| One node's disk | Grows to 1,342 MB | Stays below 985 MB |

The histories of the [cold queries](figures-before-0.4.0.md#storage-and-archive) are shorter than one pass, so their extents grow with them. Beyond an hour, only the number of extents
does. `cargo run --release -p cbb-archive --example long_history` measures that on one store, with 8 robots, one real
pass and four entries per hour, and the same 30 ms. It has no log proofs, and full extents need one more request per search.

| History | 40 days | 396 days |
|---|---|---|
| Opening the store | 1.1 to 1.6 ms | 1.3 to 2.8 ms |
| Peak memory | 11.8 MB | 11.5 MB |
| All five events of one robot's rare type | 0.32 s | 0.32 s |
| One window of all robots | 0.14 s | 0.14 s |
| Local index | 2.4 MB | 24.2 MB |
