# Credit in place of refusal

**The problem.** Under the throttle of [overload](overload.md), sites had equal turns, so a robot of a large site waited longest. Zone changes passed the
queue, split each batch, and were refused when replication was late; each refusal made a robot reconnect and resend. With 1,500 moving robots on nodes that
share 6% of a core, goodput [still collapsed](../bugs/replication/overload-collapse.md).

**The design** is in `docs/replication.md`: one window per node, and a fair queue with two accounts per robot, one of them for urgent events. It deleted the turns by site, the batch size by site, the allowance of expedited segments, three kinds of refusal,
the hold on a failed turn, the task of each waiting segment, the robot's pacing of batches and its third priority. The window, the lag trigger, the pauses between
handshakes and the robot's longer timeouts remain. The message on the wire is unchanged, so both protocol versions get the same bytes.

## The order of the queue

Oldest first gives equal waits, but a quiet robot then waits as long as a busy one. Exact max-min fairness lets every robot below the mean spend its whole share on
small segments. By a calculation for rates with a sigma of 0.6, that wastes about a quarter of the CPU; it was not built. So a small batch costs its size, and all larger
batches have one flat price.

The simulation's `overload` tests have 58 busy and 2 quiet robots on disks that take up to 400 ms a job. Busy robots wait up to 12 to 14 s in every row. Each cell has the worst latency of
the quiet robot, and of the quiet robot with urgent events, in ms.

| Order | Beside zone changes | Beside urgent events |
|---|---|---|
| By start time; the flat price is an eighth of the batch limit | 1,854; 906 | 2,636; 834 |
| The price is half of the mean batch, and a stalled node lifts the limit | 4,186; 792 | 3,002; 768 |
| The price rises to the whole mean, and is also the burst | 4,131; 10,853 | 6,514; 5,117 |
| By finish time, with a virtual time that never decreases (chosen) | 1,869; 809 | 1,282; 692 |

The guess behind the second and third rows was that the quiet robot's heartbeats exceeded its share. The code shows two other faults, which were fixed together. By start time, a small segment has the
same key as a round of large batches. And when the burst shrank, a new segment was placed behind those that had been queued with the larger burst.

After unrelated changes to the schedule, the quiet robot had 2,599 ms beside urgent events, and the test failed. Its event waited for the answer to its heartbeat, and each of
the two segments waited for a commit to free the window. A small segment of an account with unspent credit may now exceed the window, and a robot that is told of no wait may
have two batches unanswered. The two changes were not measured apart.

## Results

Development builds, data on tmpfs, on a host with a load average of 50 to 140. The gains of the queue, of the zone changes and of the sockets' turns were not measured apart.

| 1,500 robots, nodes on 6% of a core | Mean events/s from 30 to 60 s | Lowest slice of 5 s in that time |
|---|---|---|
| Before, two runs | 1,469; 626 | 29; 0 |
| The first row above | 9,850 | 3,606 |
| The second row, two runs | 9,897; 5,884 | 3,238; 2,930 |
| The chosen row, two runs beside a test suite; both saved nothing in their first 15 s | 702; 6,047 | 0; 924 |
| The second row, with the earlier robot library | 5,936 | 764 |

One run of the second row still had 20 s below 500 events/s, from 10 s after the nodes were slowed. The run with 702 events/s was not traced, so the collapse does not count as fixed.

`uneven-overload.toml --scale 0.5` with one urgent event in 10,000 ran once, before and after (the first row) at the same time, with all six nodes on one core:

| | Events/s | Slices, in thousands | p99 by site | Urgent p50; p99 |
|---|---|---|---|---|
| Before | 124,488 | 61, 150, 159, 174, 119, 151, 79, 122 | 3.6 to 6.0 s | 0.9; 4.0 s |
| After | 124,545 | 77, 116, 165, 185, 123, 149, 123, 125 | 4.0 to 5.0 s | 0.8; 3.2 s |

Both kept up with the load on average, so this shows no gain in goodput. **Urgent events within 1 s and slices within 80% of the best were missed.** The simulator shared the nodes' core, and the cause was not traced.

## The onset

On a quiet 32-core machine, the design above did not beat bad920cf in the case of 1,500 robots on 6% of a core. Four runs of each ran side by side, and all passed. From 30 to 60 s,
bad920cf saved 9,400 to 11,500 events/s, and credit 3,200 to 11,900; one run of credit saved nothing for 15 s.

A trace of the ticks showed the cause. A node whose event loop is seconds late announces its credit late. Each robot meanwhile sent a segment every 100 ms for 5 s, and hedged
them. The nodes then spent most of a minute on segments of 2 kB.

| The robot's rule without a credit | Result |
|---|---|
| The interval is the lateness of the oldest answer beyond the lowest round trip | The live p99 behind a full uplink rose from 498 to 518 ms, because a link's queue looks the same |
| The same, counted from the last answer | 498 ms. In the case, the nodes' mean segment had 20 to 70 kB after the onset. It does nothing while answers trickle in, as in `uneven-overload.toml`, whose first 4 s went to small segments |
| No batch while an answer is later than the last round trip and 100 ms | 504 ms, and 505 with two round trips |
| The same with two round trips, except beside the robot's own backlog | 499 ms. But a busy node lengthens the last round trip too: a log of the queue showed one robot with 11 small segments on one node, and 17 on the next |
| The same with twice the lowest round trip (chosen) | Robots without backlog on a full link can pay the 20 ms of the first row |

Against nodes that answer nothing for 4 s, a robot sent 61 segments before, and at most 16 with the chosen rule.

In the first round, an urgent segment above 4 KiB had the same key as all the queued batches, and waited behind them. A second burst for idle urgent accounts fixed that, but let a flood
of them delay a quiet robot by 5.3 s. Their flat price is now three quarters of the others'.

That log also showed a flat price of 92 kB at the onset, because its floor is an eighth of the batch limit. Each robot can then send 14 small segments ahead of the large batches.
A fixed floor of 8 KiB delayed the simulation's quiet robot by 3.4 and 2.1 s, above the limit of 2 s, and was not kept.

The fourth row ran on the 32-core machine. Ten cases, and then three scenarios, ran at once, and its virtual CPUs waited 150 and 450 s for the host. So these figures
are not comparable with those above. **The chosen row has not run there.**

| Load | Result |
|---|---|
| The case of 1,500 robots | 7 of 10 passed. The other three saved 50 to 1,200 events/s from 30 to 60 s |
| `uneven-overload.toml`, two seeds, one urgent event in 10,000 | Slices of 66 to 257 and 65 to 311 thousand events/s. p99 by site 25 to 33 s, and 18 to 26. Urgent p50 0.9 and 0.4 s; p99 4.1 and 5.5 s |
| Three times that load | The robots took 50 s to connect. Slices then rose from 27 to 241 thousand. The run ended before its report |

Sites are within twice of each other. **Slices within 80% of the best, urgent events within 1 s and ten passes of ten are missed.** An event gets cheaper only as its batch grows, so the first slice is the
lowest. In a model of the queue with a capacity just below the load, the first 5 s saved 64% of the later rate.

## Urgent events and the collapse

**Method.** `--profile fast` on a quiet 32-core machine, with data on tmpfs, no final audit, and an environment variable for each change. The variants of one
round ran at the same time. Rounds differ by more than most variants do, so only figures of one round compare.

`uneven-overload.toml` ran for 25 s with one urgent event in 10,000, which gave 725 of them. A log of each urgent segment showed that the queue was not the main
cause: it waited 0 to 6 ms there at the median, and its write took 120 to 380 ms. The rest was spent in the socket. The segment and then its answer each waited for one of 16 turns.

| Round | Variant | Urgent p50; p99; worst, in ms | Decision |
|---|---|---|---|
| 1 | Before | 397; 1,671; 2,609 | |
| 1 | An urgent segment with credit passes the queue and the window | 368; 1,523; 2,401 | Kept, and part of all later rows. Its p98 in the queue fell from 113-285 to 32-67 ms |
| 1 | Also, answers need no turn | 307; 1,040; 1,298 | Kept |
| 2 | 128 turns, and answers need one | 335; 1,114; 1,436 | |
| 2 | No verification on an overloaded event loop; the same without turns for answers | 389; 1,032; 1,354, and 438; 1,359; 1,874 | No gain |
| 3 | 128 turns, and answers need none | 260; 737; 892 | **Chosen.** A second run had 260; 909; 1,291 |
| 3 | The same, without the larger window of a node with spare CPU | 258; 737; 1,012 | No gain |
| 4 | 64 turns; 1,024 turns | 356; 950; 1,307, and 249; 589; 689 | 1,024 is more than a node had robots, so it would not protect replication. It was not run against the collapse |
| 4 | 128 turns, and the flat price's floor at a 32nd of the batch limit | 260; 557; 902 | Three more runs had a p99 of 1,146, 786 and 606 ms. Both `overload` tests of the simulation failed, so it was not kept |

With that last row, three times the load gave 286; 630; 1,133 ms, and slices of 375,000 to 556,000 events/s after the onset. **Slices within 80% of the best are still missed.**

In the case of 1,500 robots on 6% of a core, the robots closed 1,700 to 2,000 connections that had no credit yet, and up to 7,700 attempts to connect failed. The runs with the most failed attempts saved the least.
A trace of one collapse showed a second loop. Nodes closed their silent connections to each other, and then could not finish a handshake in 2 s, so writes had no quorum.

| Round | Variant | Mean from 30 to 60 s of each run, in thousand events/s |
|---|---|---|
| 1 | Before | 0.0; 3.7; 4.0; 5.5 |
| 1 | A node declares an overload while connections delay its tick, and a robot presumes one from a stalled handshake | 2.5; 4.6; 6.5; 6.5 |
| 2 | Only the first; only the second | 19.9; 21.1, and 10.5; 18.8 |
| 3 | Both, with the new turns | 5.0; 5.8; 5.9; 9.6 |
| 3 | All: also, a robot presumes an overload from an unanswered `Hello`, and nodes wait five times as long for each other | 1.8; 5.9; 12.3; 15.4 |
| 4 | All but the `Hello`; all but the nodes' timeouts | 8.7; 12.4; 12.8; 21.3, and 7.0; 8.3; 12.6; 23.5 |
| 5 | All; with pauses between handshakes four times as long | 8.1; 9.5; 18.3; 24.9, and 8.4; 12.4; 12.7; 16.5 |
| 6 | All; with the floor of the flat price back at an eighth (**chosen**) | 7.0; 10.8; 15.8; 26.5, and 7.4; 19.4; 23.8; 24.6 |
| 7 | All; with a robot's silence timeout of 30 s in place of 15 | 10.8; 13.0; 22.2; 22.9, and 12.6; 13.7; 17.2; 19.0 |

Rounds 3 to 7 had the floor at a 32nd unless they say otherwise. With all changes, 19 of 20 runs reached the 3,000 events/s that the case requires. The spread hides what each change gains alone.
**The collapse is not fixed.** About half of those runs had a slice below 1,000 events/s, and robots still closed 800 to 2,300 connections. Why they did was not traced.
A robot cannot tell a dead connection from one that a node does not read. Asking the kernel whether the peer has acknowledged its bytes would tell, and was not built.

## Quiet accounts

A quiet robot's heartbeats [spent its credit](../bugs/replication/heartbeats-spent-a-quiet-robots-credit.md). The guess before the trace was that a stalled node withdrew the credit, so that
the robot's segments became backlog. The traces of the three failing seeds had no stall.

| Option | Result |
|---|---|
| A virtual time that advances within a round | Not built. A robot at 1.5 times its share would still wait about a second for each of two segments |
| A lower overhead while the node has spare CPU | Not built. It would pass the test, whose bottleneck is the disk, and help no node that lacks CPU |
| Every small segment passes, from a common allowance | Not built. Robots that seal ten small segments a second would use up the allowance |
| An account below two segments and 2 KiB a second passes, from an allowance of an eighth of the admitted bytes (chosen) | The worst of 32 seeds is 781 ms. In the model of the queue, a quiet robot beside 4,000 busy ones waits under 100 ms in place of 2,283 |

The allowance is separate from that of urgent segments, which a flood uses up. With 3,000 quiet and 3,000 busy robots, the model's core spends 73% of its time on payload, against 78% before.

## Many small backlogs

After the large fleet's overload, its last events drained at about 100,000 a second. A small run has the same symptom: 1,450 robots of one site return within 3 s with 20 s of backlog at 150 Hz,
and then record at 0.5 Hz, on three nodes that share one core. That [this bug](../bugs/replication/too-many-uploaders-slowed-the-drain.md) also explains the large run is an inference.

The variants of a round ran at the same time, as switches in one `fast` build, with a load average of about 60. The runs ended before their audits.

| Round | The limit on connections with credit | Goodput per 5 s, in thousands | Failed connections | Backlog sent |
|---|---|---|---|---|
| 1 | Before: 4,096, until live segments wait | 74, 122, 78, 122, 185, 103, 183 | 2,398 | |
| 1 | From 32; it grows while the event loop lags under 15 ms | 46, 121, 134, 134, 212, 189 | 1,281 | |
| 1 | From 16; under 5 ms | 152, 286, 312 | 0 | |
| 2 | Before | 44, 108, 150, 129, 143, 250 | 1,154 | 894 MB |
| 2 | From 64; it grows while no transfer waits | 88, 244, 195, 189 | 0 | 613 MB |
| 2 | From 32; the same (chosen) | 101, 201, 291, 179 | 0 | 613 MB |

The first guess was that the pacers' probes took the CPU, so round 1 steered by the event loop's lag. But that lag was only 3 to 7 ms with 600 uploaders, and a busy host exceeds 5 ms without any.
A waiting transfer shows directly that a further uploader adds nothing, whichever resource is full.

The rows are of a prototype. The code in the scheduler has the same rule. In one pair of runs it gave 163, 242, 198, 177, against 51, 143, 100, 135, 152, 217 before. Neither ran with robots behind slow links.
No audit of that scenario ended within 140 s, with or without the change, which is not traced.

## What the robots close in a collapse

A trace of each connection and answer in the case of 1,500 robots on 6% of a core contradicts the guess that robots abandon nodes that are merely slow.
The order of the case's signals left node 1 about 10 ms of CPU in 5 s, and it answered nothing for 40 s. Of 707 closed connections, 701 were to that node, and the robots made only 406 new attempts in 55 s.

That run saved 8,900, 2,100, 2,000 and 7,500 events/s in the first four slices, and then 7,100 to 20,300. **The target of 90% of the capacity in every slice is still missed.** The trace shows two losses.

- In the dip, node 2 answered time requests 4 to 11 s late, and every quorum needed it. The robots had just sent 65 MB, which is about 45 s of work. The likely cause is that a turn of the sockets counts connections and not bytes.
- After the dip, 18% of the acknowledgements were for segments that their robots no longer waited for. The likely cause is a hedge at the onset, whose copies wait in two queues, and are both saved.

| One run each, at the same time | Mean events/s from 30 to 60 s | Attempts to connect |
|---|---|---|
| Unchanged | 12,931 | 406 |
| A stalled node keeps the credit limited | 6,656 | 970 |
| A window of at least 1 MB | 3,554 | 5,010 |

`uneven-overload.toml` ran twice with and without the quiet accounts and the limit on uploaders, each pair at once. The newer build also had the robots' [choice between nodes](slow-nodes.md). Its slices under the full load
were 166 to 279 and 126 to 303 thousand events/s, against 125 to 316 and 181 to 306. That is no change, and the first slice is the lowest in all four runs.

## The slowest 1% of the small peak

`peak.toml --scale 0.06` on 12 shared cores had a live p99 of 266, 356 and 291 ms, so no run qualified. The second run wrote a trace. In it, no segment spent over 120 ms in a node, and no event loop lagged by over 30 ms.
But robots saw answers of all three nodes 200 to 270 ms late, at the same instants, and time requests too. In the third run, the simulator's six threads ran for 19 s, and waited 26 s for a core.
So on that machine the slowest events waited for the simulator's threads, which also upload the backlog. This says nothing about a quiet machine, and nothing was changed for it.

## The signal and the site's budget

A tick's maximum latency was compared with the lowest latency of any segment, so ordinary variation looked like congestion. It is now compared with the lowest smoothed maximum.
Since that base is higher, the window adds 150 ms to it in place of 300. The effect on a storm's drain and on its live p99 was not measured.

A site's budget was divided equally among its nodes, so the last robot of a storm got a third of it or less. Nodes now ask each other for their numbers of backlog connections.
Sharing the debt was rejected on paper: each of many nodes could accept a second's budget before it heard of the others.

## What remains

- A robot whose own link is slow counts fully in the division of its site's budget.
