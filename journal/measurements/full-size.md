# The redesign at full size

The worst hour and the large fleet ran on virtual machines, with a round trip of 40 ms between robots and servers. The
investigations came from the robots' machines, so they had that round trip too. Servers had four cores, and the virtual network
took as many of them as the node did. [Many machines](many-machines.md) has the runs before release 0.1.0.

## The worst hour

`peak.toml` on 48 servers, with an archive in SeaweedFS on its default schedule. One run a row, each with a clean audit.

| Build | Robot machines | Drain | Core-seconds | Live p99; worst site | Investigation median; p99 |
|---|---|---|---|---|---|
| 2689e8a | 24 of 4 cores | 50.7 s | 1,574 | 274; 340 ms | 1.9; 9.6 s |
| 7641b58, `fast`: one limit for transfers, streamed parts | 16 of 8 | 79.7 s | 1,966 | 188; 193 ms | 1.6; 8.5 s |
| 8a5b72e: batched reads of backlog, all small parts at once | The same | 71.9 s | 1,685 | 186; 188 ms | 1.4; 6.4 s |
| The same with a receive buffer of 4 MiB; one server lost power and another was emptied in mid-storm | The same | 63.9 s | 1,696 | 193; 197 ms | 0.79; 6.1 s |
| 60d26c6 with that buffer: two live loops, at most two queries per core | The same | 64.6 s | 1,764 | 191; 193 ms | 1.1; 13.3 s |

The last row's p99 is its slowest of 65 investigations. It was not traced; the new limit on queries is a suspect.

The scheduler bought the live limit with a longer storm: 14 million events/s in place of 20. And the live load costs 9 to 10
cores for as long as the last robot uploads, so the drain's tail is most of the difference in CPU.

| Bottleneck | What we guessed | What it was | Its own gain |
|---|---|---|---|
| The busiest robot uploaded 20 MB/s for the last 25 s | Its 4 MiB of unanswered bytes; 16 MiB changed nothing | One read of the spool, and two thread switches, per segment of 90 kB | One robot with 1.5 million events, three alternating runs against 0.1.0: 4.6 to 4.8 s became 2.4 to 2.7, and with 40 ms 6.6 to 7.4 s became 3.9 to 4.3. At full size the last robot still had only 35 MB/s; that cause was not found |
| An export's body took 1.05 s | The 18 slots for its 40 parts, which is three rounds of new connections | That was a small part | 1,059 to 931 ms, in the rows above |
| It still took 2 to 3.9 s on an idle cluster, and 0.31 to 0.42 s from a server | Losses, or BBR's start | `ss` showed most receive buffers stuck at 128 KiB. The network's segments have 45 to 60 kB, so a window held one, and Linux never saw a reason to grow it | With `net.ipv4.tcp_rmem` starting at 4 MiB: 2.6 s to 0.49 and 0.50 s, and 931 to 281 ms in the storm |

The client does not set that buffer itself: Linux limits such a request to `rmem_max`, by default 208 KiB, and then stops tuning it.

`cbb archive run --all` after the third run wrote 379 million entries, 57.7 GB, in 70 s, for 1,817 core-seconds of the nodes. With the store
on the far side of the 40 ms, and most volumes on one machine, it had moved an eighth in 100 s.

## The large fleet

The first two runs on 75 servers gave no report, and cost 180 core-hours.

| Run | What happened | Cause | Change |
|---|---|---|---|
| 2689e8a | 9.0 million events/s, with 450 ms of events unsaved. Three partitions never finished, and then hung in their kernels | Not established; probably the next row's | |
| 8a5b72e | The same rate, with up to 1 s unsaved. Two partitions audited one query for minutes, in 15 GB | A zone query whose window precedes the robots' first locations selects all 4,000 robots of the hub. The earlier rerun had avoided that, but the scenario file did not | `queries.start_s = 36` |
| The same | Every sampled node throttled, with 1.3 of its 4 cores | Its one live event loop was about 65% busy, beside the virtual network's threads | A node of four cores has two |

The third run, of 60d26c6, audited all 589 million events without a violation. It used 87 cores, or 104,000 events per core-second, against 76,000
on 150 servers before. The servers were then 94% busy at worst and about 80% in the median, most of it outside the node. The live median was 193 ms and the p99
1.1 s; one site's rose to 17.7 s in mid-run and recovered before the end. That site was not identified. Investigations took 3.3 s, and 7.1 s at p99.

[Backlog pacing](../decisions/backlog-pacing.md#a-worst-acknowledgement-of-61-s) explains the earlier worst acknowledgement of 61 s.

## A warehouse with its own nodes

Five central nodes and a witness were 40 ms from three nodes with 401 robots. The link was cut for 60 s, and the three lost power meanwhile.

- A client in the warehouse took 9 s for an empty export, because it waited 350 ms for each central node, for each request. It now checks
  the others at once after three have failed, and remembers a node that gave a degraded answer.
- The first run failed its audit 17 times, and only in queries during the cut: the simulator requires witnessed bundles, which cannot exist
  then. That scenario was wrong. The rerun has no such queries; it exports one window by hand during the cut, after the restart and after the link returns.

- That rerun, of 60d26c6, passed its audit of 5,950,642 events. The export after the restart took 10.2 s, against 6.8 and 7.4 s in the first run. The one
  before it had not finished after 13 s, when the power failed. **So exports during a cut are not prompt.** That time was not traced.

## Three and six servers

Four clusters ran side by side with `peak.toml --scale 0.08`, without added delay, each with two robot machines. Cells list seeds 1, 2 and 3. Seed 1 killed
one server for 6 s in the last cluster, seed 2 paused it for 6 s, and seed 3 emptied it. Every audit was clean. A first attempt at seeds 1 and 2 was cut short on
most clusters; it gave a p99 of 1,027 and 987 ms for six servers, and 1,310 for the release.

| | Events per core-second, thousands | Drain, s | Live p99, ms | Investigation median, ms | p99, ms |
|---|---|---|---|---|---|
| Release 0.1.0, six servers | 343, 347, 381 | 21.9, 19.0, 14.2 | 180, 182, 160 | 664, 623, 455 | 2,000, 1,978, 1,414 |
| 60d26c6, six | 317, 286, 354 | 25.1, 28.2, 15.8 | 156, 154, 150 | 401, 360, 352 | 938, 573, 778 |
| 60d26c6, three | 217, 224, 319 | 65.5, 60.6, 29.6 | 166, 160, 160 | 438, 471, 442 | 937, 949, 842 |
| 60d26c6, six with a fault | 378, 280, 343 | 21.1, 29.4, 18.0 | 170, 158, 162 | 492, 434, 406 | 812, 1,118, 803 |

The release is more efficient and drains sooner, but none of its runs qualifies. Then 400 robots recorded live, beside investigations of 28 MB by robot:

| Median; p99 in ms, and server cores | 8 a second | 16 a second | 16 again |
|---|---|---|---|
| Release 0.1.0, six servers | 483; 1,026; 4.3 | 631; 5,374 | 582; 1,884; 7.0 |
| 60d26c6, six | 254; 487; 5.3 | 4,522; 19,399 | 860; 2,851; 9.6 |
| 60d26c6, another six | 274; 742; 4.9 | No result | 655; 2,097; 9.9 |
| 60d26c6, three | 2,621; 6,870; 4.8 | 13,894; 28,018 | 9,830; 21,758; 4.8 |

**At 16 a second the redesign is slower than the release, and takes about 40% more CPU.** The live p99 was then 893, 242 and 303 ms, against the release's 154 and 150.
On one machine the two had cost the same. Each part is a further TLS request between machines, which is a guess at the cause; no profile was taken.

## Not changed

The audit of the worst hour takes 160 s, of which 55 are the leader sending each site's truth to its auditors. More auditors would only lengthen that part.
