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

[Backlog pacing](backlog-pacing.md#a-worst-acknowledgement-of-61-s) explains the earlier worst acknowledgement of 61 s.

## A warehouse with its own nodes

Five central nodes and a witness were 40 ms from three nodes with 401 robots. The link was cut for 60 s, and the three lost power meanwhile.

- A client in the warehouse took 9 s for an empty export, because it waited 350 ms for each central node, for each request. It now checks
  the others at once after three have failed, and remembers a node that gave a degraded answer.
- The first run failed its audit 17 times, and only in queries during the cut: the simulator requires witnessed bundles, which cannot exist
  then. That scenario was wrong. The rerun has no such queries; it exports one window by hand during the cut, after the restart and after the link returns.

## Not changed

The audit of the worst hour takes 160 s, of which 55 are the leader sending each site's truth to its auditors. More auditors would only lengthen that part.
