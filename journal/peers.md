# Comparing with Kafka and ClickHouse

The targets were twice Kafka's events per server core-second, and twice ClickHouse's speed on one investigation. They
were set against brief earlier measurements: 249,000 events per core-second, and 366 to 533 ms.

## The same events

Calling the simulator's payload generator for the peers would give only the same distribution. The benchmark instead
runs the recorder first and reads every event back as Parquet. It fails unless that count equals the audited count of
saved events, Kafka's offsets add up to it, and ClickHouse's rows for one window are all in the recorder's answer, payloads
included. `peak-one-site.toml` exists because the peak at scale 0.05 splits its 40 returning robots over two sites.

## Tuning the peers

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
201 ms. `docs/performance.md` has the second. Kafka's last repetitions were faster than its first ones in both runs, so
its medians may understate a long-running broker. Both targets are missed.

## What distorted the recorder's side

- Timing `cbb export` charged each query about 60 ms of process start, of which a profile showed the TLS library's jitter
  entropy source as the largest part. The benchmark now uses one open HTTPS connection.
- One investigation a second and ten seconds of load do not shrink with the scale. On the loaded machine the recorder
  gave 193,000 to 377,000 events per core-second at scale 0.005, and 355,000 at 0.02. The scenario keeps them, although
  Kafka serves no reads.
- On 8 cores the simulator and three nodes compete, and the run breaks the simulator's lag limit.
