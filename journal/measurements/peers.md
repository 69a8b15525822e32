# Comparing with Kafka and ClickHouse

The targets were twice Kafka's events per server core-second, and twice ClickHouse's speed on one investigation. They
were set against brief earlier measurements: 249,000 events per core-second, and 366 to 533 ms.

## Release 0.1.0

### The same events

Calling the simulator's payload generator for the peers would give only the same distribution. The benchmark instead
runs the recorder first and reads every event back as Parquet. It fails unless that count equals the audited count of
saved events, Kafka's offsets add up to it, and ClickHouse's rows for one window are all in the recorder's answer, payloads
included. `peak-one-site.toml` exists because the peak at scale 0.05 splits its 40 returning robots over two sites.

### Tuning the peers

Kafka was a local build of the 4.0.2 tag without its OAuth classes, with some libraries at other versions than the
release ships. It has `flush.messages=1`, `acks=all`, six partitions and ten librdkafka producers with zstd and
`linger.ms=100`. Payloads go in the order of each chain, without keys. Only the batch size was varied:

| Batch before compression | 2 million events, loaded 32-core machine | 17 million events, idle 8-core machine |
|---|---|---|
| 1 MiB | 118,000 to 153,000 | |
| 3 MiB, about 1 MiB compressed | | 229,000 to 303,000 |
| 4 MiB | 192,000 to 263,000 | |
| 16 MiB | 233,000 to 313,000 | 298,000 to 391,000 |

librdkafka limits a batch before compression, so 3 MiB is the match for the earlier 1 MiB setting, and it reproduces that
figure. A literal 1 MiB would have flattered the recorder. 16 MiB is 4.5 minutes of one robot's backlog, so it is a fair
setting for a storm, and both are reported. Kafka's 370,000 to 530,000 events/s is not its limit, since the Python producers
share its cores; a saturated broker might be more efficient still.

ClickHouse has the query's sort key, granules of 1,024 rows, one merged part, warm caches and its native output format.
That took it from the earlier figure to 235 ms with LZ4 and 276 ms with zstd.

The figures above are from the first of two full runs, in which the recorder had 347,000 events per core-second and
201 ms. The second had 341,000 against 258,000 and 387,000, and 205 ms against 267. Kafka's last repetitions were faster than its first ones in both runs, so
its medians may understate a long-running broker. Both targets are missed.

### What distorted the recorder's side

- Timing `cbb export` charged each query about 60 ms of process start, of which a profile showed the TLS library's jitter
  entropy source as the largest part. The benchmark now uses one open HTTPS connection.
- One investigation a second and ten seconds of load do not shrink with the scale. On the loaded machine the recorder
  gave 193,000 to 377,000 events per core-second at scale 0.005, and 355,000 at 0.02. The scenario keeps them, although
  Kafka serves no reads.
- On 8 cores the simulator and three nodes compete, and the run breaks the simulator's lag limit.

## Kafka on the recorder's own work

Ten producers with large batches are Kafka's best case, and not what a fleet does. `compare.py steady` gives Kafka the
events of `steady-read.toml` at scale 0.333, on their original schedule: 2,013 TLS connections that each send every 100 ms,
300,000 events/s. The replicas use TLS too, and a librdkafka consumer reads everything. A run fails unless the offsets, the
consumer's count and its payload bytes all equal what the recorder saved.

### The producers

librdkafka has several threads per producer, so 2,000 producers would have taken the brokers' cores. The batches are
encoded ahead, and two processes write them to sockets. Their lag at p99 was 2 to 20 ms in measured runs; the limit is the
simulator's 25 ms. The same code now sends the large batches, which took that case from 0.5 to 1.6 million events/s, so its
brokers are no longer mostly idle. Three things favour Kafka: it has no keys, no producer ids and no client
certificates. One favours the recorder: its reader takes one investigation a second, 58,000 events with their proof, and
Kafka's takes all 300,000. Unlike a real client, these producers do not merge batches when the broker falls behind.

### Syncing

With `flush.messages=1` on every broker, the 20 s of load took over four minutes, and the consumer had 62% of the events at
its timeout. A leader syncs each request by itself, which is 20,000 syncs a second. That figure would have flattered the recorder.

A follower syncs all that it has fetched at once. So one broker leads every partition and syncs every 100 ms, and the
two others sync before they fetch again. An acknowledged event is then on two disks and soon on three, as in the recorder.

### Tuning

One run each after a warm-up run, 6 million events, on an 8-core virtual machine that the clients share. The machine's speed
changed between the three periods, so only the rows of one period compare.

| Period | Compression, partitions, I/O and network threads | Events per core-second | Live p99, ms |
|---|---|---|---|
| 1 | lz4, 6, 8 and 3 (the default threads) | 67,000 | 3,089 |
| 1 | The same; followers wait for 1 MiB or 20 ms | 61,000 | 7,488 |
| 1 | lz4, 2, 2 and 2; followers wait | 62,000 | 8,245 |
| 1 | The same with zstd | 60,000 | 13,697 |
| 1 | The same without compression | 42,000 | 19,712 |
| 2 | lz4, 6, 8 and 3 | 91,000 | 197 |
| 2 | The same with zstd | 84,000 | 181 |
| 2 | lz4, 6, 8 and 3; no sync, and leaders on all brokers | 56,000 | 195 |
| 2 | **lz4, 3, 3 and 4** | 103,000 | 110 |
| 3 | **lz4, 3, 3 and 4** | 74,000 | 319 |
| 3 | The same; followers wait | 69,000 | 200 |
| 3 | lz4, 1, 2 and 2 | 78,000 | 3,774 |

Two guesses were wrong. Making followers wait for larger fetches gained nothing. And Kafka was less efficient without
syncs, probably because its followers then fetch again at once; that run also had three leaders, so the cause is not isolated.

### Fitting into a quarter of an hour

Reading a whole storm back took 155 s, and loading it into ClickHouse over 140 s. The peers now get its last 15 minutes,
6.1 million events, and the recorder still runs all 17 million. Only the 16 MiB batches, Kafka's better size, remain. Kafka
was a local build of 4.0.2 as above.

### Results

Medians and ranges of three alternating runs, built with `--profile fast`; both comparisons together take 11 minutes. The
columns were measured 18 minutes apart, so compare within a column. Every audit was clean.

| | 2689e8a | 4cb2fbf, with sha2 0.10 |
|---|---|---|
| Storm, events per core-second: recorder | 412,000 (387,000 to 459,000) | 512,000 (415,000 to 514,000) |
| Kafka, large batches | 344,000 (329,000 to 366,000) | 381,000 (377,000 to 479,000) |
| Steady, events per core-second: recorder | 119,000 (116,000 to 130,000) | 125,000 (120,000 to 133,000) |
| Kafka, 2,013 connections | 84,000 (78,000 to 87,000) | 80,000 (75,000 to 85,000) |
| Steady, live p99 in ms: recorder | 324 (274 to 647) | 225 (174 to 283) |
| Kafka | 630 (442 to 892) | 182 (153 to 556) |
| 40 robots and 30 s, ms: `cbb export`, with the start of its process | 120 (114 to 139) | 117 (116 to 124) |
| `POST /v1/export` on one open connection | 99 (88 to 100) | 111 (105 to 115) |
| `cbb query --format parquet`, which also orders and encodes | 383 (335 to 388) | 367 (352 to 392) |
| ClickHouse 26.12, LZ4 | 152 (118 to 154) | 153 (120 to 156) |
| ClickHouse, zstd | 208 (163 to 217) | 145 (138 to 205) |

All targets of twice the peer are missed: the later code reaches 1.3 times Kafka in a storm, 1.6 times on the steady load, and
1.2 times ClickHouse with `cbb export`. A query that returns ordered rows, as ClickHouse does, takes 2.5 times as long as
ClickHouse. On the steady load, every run of the first column and one run of each system in the second broke the limit of 250 ms.

In the first column, Kafka's runs with large batches rose one after the other, so the JVM was probably still compiling. The
second has four more runs to warm up. Its steady runs rise too, by 12% in both columns, so a long-running broker may do better.

A release build of 60d26c6 gave 499,000 against Kafka's 416,000 in the storm, 113,000 against 79,000 on the steady load, and 124 ms against
ClickHouse's 153. Its first steady comparison ended with an error of Kafka's admin client, "Broker handle destroyed", and was repeated.
