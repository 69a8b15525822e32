# Overload

At three times the cluster's capacity, goodput must stay above 90% of its peak. [scheduler.md](scheduler.md) has the changes to the second design. `docs/performance.md` has the current figures.

## First design: shed robots to the backlog lane (the parent of `e7c1a49`)

With each node on one core (`--set servers.cores=1`) and three times the robots that it can serve, goodput
fell to under 3,000 events/s. Live queues were seconds deep, so robots hedged, timed out and reconnected.
Even at its capacity the cluster collapsed, to 63,000 events/s.

| Step | Commit | Result |
|---|---|---|
| Refuse a share of live segments that grows with the latency beyond 200 ms, for 8 to 16 s | `040a958` | No collapse: 315,000 events/s at capacity. At about twice that, goodput decayed by half, because refused segments reached the backlog lane one by one |
| The robot turns a whole journal of them into backlog, and rebatches it | `c9fdf80` | 60,000 to 230,000 events/s at three times the capacity. Each journal opened a new connection |
| The robot keeps that connection while it is refused | | 110,000 to 360,000 events/s, still decaying |

## Why it decayed

With three nodes on one core and 3,000 robots, a profile gave the live sockets' thread 33% of the CPU, and the verification
of backlog 2.6%. Shedding had moved most robots to a lane that hardly ran, and had not made them cheap.

The explanation comes from the code, not from a count of messages. Every shed robot became a backlog uploader, and stayed
one. An uploader probes the round trip up to 20 times a second, on the live connection: twice the messages that shedding
saved. The probes then queued in the node's sockets, and the pacer took that for a full radio. It shrank its window to a
packet, and kept probing. So the cost grew with the number of robots that had ever been shed.

## Second design: throttle and merge

Most of a live segment's cost is per segment. So an overloaded node tells each robot an interval, and the robot merges
what it sealed meanwhile into one segment, in memory. Seals and syncs on the robot are unchanged. This also replaced the
early closing of journals, which rewrote each shed event on flash.

Each row is one run of `scenarios/overload.toml` on a shared machine whose load average was 50 to 140, with data on tmpfs.
One core's speed varied by a factor of two there, so the shape and the profile say more than the rates.

| Step | Robots | Goodput per 5 s, in thousands | Verification; live sockets | What it showed |
|---|---|---|---|---|
| Shedding | 3,000 | 11, 84, 99, 103 | 18%; 33% | |
| Throttle and merge | 3,000 | 24, 100, 102, 173, 153, 183 | 22%; 17% | Once the throttle ended, 3,000 uploaders probed: the drain fell to 12,000 events/s |
| Credit for a few backlog connections at a time (`e7c1a49`) | 1,800 | 58, 102, 97, 83, 98, 121 | | The drain ran at 31,000 to 211,000 events/s |
| The same with a slower release | 2,000 | 78, 132, 98, 107, 78, 66, 66 | 18%; 28% | Still a decay |
| Throttled segments stay on the live lane; refusals absorb the error (`be81dae`) | 2,000 | 108, 122, 83, 128, 112, 131, 162 | 21%; 12% | No decay, and a drain of 142,000 to 170,000 |

The last row has two changes, which were not timed apart:

- What exceeded a robot's share used to expire into backlog. Soon every robot had a second connection, declared its holdings
  every 3 s, and had a new hole every 10 s, which anti-entropy listed every 2 s. Now a robot just falls behind, up to 4 MiB.
- A robot follows a new interval only one interval later, so the controller overshot to 6 s and then idled the node. Now
  the interval stops at 1.5 s, and a short queue with refusals keeps the node busy. A refused batch costs only its socket
  read. The interval grows further only while over a third of the bytes are refused, since those also waste the radio.

## Options that were not built

- **Robots that throttle themselves on their own latency** need no message, but cannot tell a full node from the queue that
  backlog causes on a capped uplink, where they would break the 500 ms target.
- **A fixed limit on backlog connections** would halve the drain of 800 robots that each have a slow link of their own.

## Third design: queue by site, and let the answers clock the robots

The second design's trace showed two losses. It refused three to thirty times the bytes that it saved in the first seconds. Then
its interval overshot to 3 s, and the node had no queue for 15 s while fast robots fell behind. Sites got shares in proportion to
their size, and not equal ones.

Now a segment waits for its site's turn in a `FairPool`, before any work is spent on it, and a throttled robot sends its next batch after
the answer to the last. The wait sets the batch's size, so there is no interval to control, and a needless throttle costs nothing.
That deleted the controller's interval, its rules for starting, and the sites' service exponent.

`overload.toml` on an 8-core machine that also ran the simulator, with the overload cut to 25 s except in the first three rows and
the last. One run a row; that machine's speed drifts by 30%.

| Design | Offered | Goodput per 5 s, in thousands | Largest sites | Urgent p99 |
|---|---|---|---|---|
| Second | 294,000 | 141, 205, 243, 276, 250, 295, 298 | | 1.5 s |
| Second | 294,000 | 130, 242, 280, 314, 255, 240, 224 | | 1.8 s |
| Third, with batches of 24 KiB and a hedge after 8 s; beside another run | 294,000 | 156, 181, 350, 214, 287, 273, 240 | 34, 30, 28, 25 | 21 s |
| Third, with 96 KiB and 30 s (chosen) | 294,000 | 114, 173, 237, 243, 225 | 20, 19, 20, 19, 19, 18, 18, 18 | 0.9 s |
| Third, refusing a robot's second segment for the first 1.5 s | 294,000 | 44, 118, 180, 233, 372 | 33, 28, 25, 22 | 30 s |
| Second, at the same time as that row, each on four cores | 294,000 | 50, 199, 156, 172, 298 | 30, 26, 23, 20 | 29 s |
| Second; a build ran beside it | 590,000 | 9, 78, 129, 106, 60 | 14, 12, 10, 9 | 81 s |
| Third, as chosen | 590,000 | 128, 236, 332, 323, 280 | 24, 25, 25, 26, 24, 25, 24 | 39 s |
| Third, with 24 KiB and 8 s; from the progress lines | 590,000 | 158, 197, 184, 178, 132, 110 | | |

For 100 s at 294,000, the chosen design saved 124, 230, 428 and 359 in the first slices, and then kept up with the load: 264 to 326.
The live p99 was then 1 to 3 s, and that of urgent events 0.7 s over the whole run. At 590,000, the progress lines give 200, 340,
then 448 to 545 for 40 s, and 308 to 401 for the next 45 s. By then it had written the 21 GB that the disk had free, and was stopped
without an audit. The decline was not profiled.

So the third design gives equal shares with less code. These runs show no gain in goodput at the lower load, and only an unfair
comparison at the higher.

- **Small batches decayed.** Under equal shares a robot of the largest site waits over 10 s. It then hedged and reconnected, and a
  link that had not yet heard of the throttle turned its whole queue into backlog.
- **Refusing small segments at the start** was meant to have them merged. A refusal sends a robot to its standby, and the run was worse.
  It is in the parent of the commit that added this section.
- At the higher load urgent events were slow. The suspected cause is the site's memory for frames, behind which they wait, so a site's
  batches were then limited to 28 MiB in place of 40. The one run with that change also had
  the refusals, and its urgent p99 was 55 s. The next section has the cause.

## Urgent events

The memory for frames was not the cause: in a run with a log line for it, no live frame waited 500 ms. The robot had four faults, each
with a test in `throttling.rs` that fails on the earlier code. Their shares of the delay were not measured apart.

- An unsent urgent segment expired like any other, and as backlog waited for credit and for everything older. It now stays live for 60 s, and is sent first.
- When the primary connection closed, the standby had often not heard of the throttle, so the whole queue became backlog.
- An urgent event after 64 KiB of other events was not expedited.
- One expedited segment made its whole batch pass the node's queue.

`overload.toml --scale 2` with 25 s of overload, one run a row, on a noisy host:

| Build | Conditions | Urgent p50; p99 | Goodput per 5 s, in thousands |
|---|---|---|---|
| Before | On disk, alone, just after the last row | 1.1; 31 s | 106, 244, 259, 347, 350 |
| Before | Data on tmpfs, beside another run; the simulator lagged by 467 ms | 38; 176 s | 1, 4, 26, 96, 78 |
| Those four fixed | On disk, beside another run | 8; 18 s | 17, 108, 149, 187, 322 |
| And the longer timeouts below | On tmpfs, beside another run; stopped before its report | 16; 34 s from the seal | 1, 17, 29, 133, 163 |
| The same | On disk, alone | 7; 14 s | 94, 140, 106, 174, 382 |

Against the first row, the last halves the p99, but its median and its goodput are worse. Three more runs, stopped when the load ended,
put the goodput down to the host's drift: new 78, 191, 249, 365, 499; old 67, 169, 182, 309, 374; new 76, 182, 185, 309, 431. From the seal, the new
build's urgent events took 3.1 s at the median and 8 to 9 s at the p99. **The worse median is unexplained.** And with the longer timeouts, the fleet's first
connection took two progress lines of 5 s in all four runs, against one without them.

In the last row no urgent segment became backlog. A median of 2.9 s passed between its last send and the answer, and about as much
between the seal and that send. Neither was traced. The nodes are saturated by 4,000 robots' small segments then, and read them in order.

## Ten minutes at three times the capacity

**The target is missed: goodput decays to almost nothing.** One core saves 20 GB in under two minutes, which was all of the disk. So a real-time
process took 83%, and from 90 s on 86%, of the one core of the three nodes. 792 robots offered 118,000 events/s with payloads of 100 B, against a
capacity of about 40,000. `live_budget_mib` was 8. Other benchmarks ran on the other cores.

| Time | Goodput per 5 s, in thousands | Share of the best slice, 73,000 |
|---|---|---|
| To 85 s, with 17% of a core | 27 to 73 | 37% to 100% |
| To 155 s | 24 to 49 | 33% to 67% |
| To 280 s | 10 to 29 | 14% to 40% |
| To 610 s | 0 to 10, mostly 1 | About 1% |

With a whole core again the cluster recovered at once, at 118,000 to 398,000 events/s. The audit of all 71.8 million events was clean, and
the largest node used 807 MiB. Urgent events had a p99 of 3.4 s for the first 200 s, and of 323 s over the whole run.

Two profiles suggest two stages, and no counter confirmed either. At 220 s the profile was flat, with little verification: sockets, inventories
and pending citations, all of which grow with backlog connections and holes. At 390 s the nodes mostly verified live segments and
acknowledged almost none, while robots changed replicas and closed connections. A node still verifies what a closed connection had queued,
and a large site's robot waits longer than the 30 s after which it hedges.

Fixed costs and timeouts do not shrink with the core, so such small nodes exaggerate this. Two shorter runs showed that:

- With the default budget, 14% of a core collapsed at once, to under 5,000 events/s, and 20% gave 53,000 to 68,000. The budget's floor of
  2 MiB is then seconds of work, and calls to replicas time out after 3 s. With a floor of 256 KiB, 14% gave 20,000 to 31,000.
- In that collapse, robots closed 5,000 silent primary connections in 75 s, and the nodes spent CPU on handshakes. A throttling node now gets 15 s
  of silence in place of 3, and a timeout of the primary lengthens the next ones. That change was not measured alone.

## What remains

- The decay above is [fixed](../bugs/replication/overload-collapse.md). An earlier attempt, which only dropped what a closed connection had queued and
  lowered the budget's floor, did not help: 1,326 and 637 events/s against 2,132 without.
- The first 10 s miss 90% of the best slice. Small segments that were sent before the throttle are still saved one by one, and in a
  profile of those seconds a fifth of the core was the kernel's first touch of fresh pages.
- Urgent events still take seconds at the start of an overload.
- A robot of 0.1.0 does not wait for its answers, and hedges after 3 s. An overload with such robots was not measured.
