# Where the time goes at full size

**The question.** One machine cannot hold the storm's 170 GB, and has neither 48 links nor a round trip. On 48 four-core servers, with robots and investigators 40 ms away,
which phase of the storm and of an investigation is furthest from its limit, and do the servers compute, send, write or wait meanwhile?

**The method.** `peak.toml` with `queries.rate_hz = 4`, so that a storm has about 200 investigations; `--profile fast`; 16 robot machines of 8 cores; three failure domains; no archive.
`benchmarks/machines/sample.py` read each server's counters twice a second, and `summarize.py` made these tables from them and from the report. The machines are virtual, have AVX-512,
and share their hosts with others. Their network runs through a tunnel on their own cores. Each run is a single one.

## Run 1: commit aa3b9270

The audit was clean. 347 million events took 1,230 core-seconds, which is 283,000 per core-second. The live p99 was 190 ms. **The run does not qualify**, because the investigations' p99 was 3.0 s.

| | Measured | Limit | How the limit is counted |
|---|---|---|---|
| The storm | 42.9 s | 12 s | The servers wrote 198 GB, or 4.1 GB each. The fastest server sustained 340 MB/s for 4 s |
| Server CPU | 1,230 core-seconds | 430 | 347 million events at the calculated floor of 800,000 per core-second, without queries |
| An export of 28 MB: median; slowest 1% | 1.13 s; 3.0 s | 0.27 s | Four round trips (TCP, TLS, plan, parts), and 28 MB at the 270 MB/s that one machine can receive |

| Phase of the storm, in seconds from its start | Half | 90% | Last | Long tail |
|---|---|---|---|---|
| Robots have their first acknowledgement; they return over 5 s | 3.1 | 5.0 | 6.0 | 1.0 |
| Robots have uploaded their backlog | 15.0 | 30.0 | 42.7 | 12.7 |
| Servers have replicated their part | 23.4 | 36.7 | 41.7 | 5.0 |
| Stitching and the log have caught up | | | 42.9 | |

| A server's four cores, up to the robots' 90% | Cores | Share |
|---|---|---|
| Computing in the node, with its system calls | 0.70 | 18% |
| Sending and receiving in the tunnel and the kernel's own threads: all other busy time | 0.84 | 21% |
| Idle while a disk request is open. The disk was busy for 14% of the time | 0.05 | 1% |
| Taken by the host for other machines | 0.32 | 8% |
| Idle: finished, or waiting for robots' data or a peer's answer | 2.07 | 52% |

The node's threads also spent 0.80 cores' worth of time runnable but without a core, although half of the cores were idle on average. So the load comes in bursts.

| Phase of an export by robot, in ms; by zone | Median | 90% | Slowest 1% |
|---|---|---|---|
| Index lookup | 39; 111 | 114; 258 | 277; 1,181 |
| Log proofs | 88; 58 | 258; 211 | 421; 377 |
| Reading and decoding the margins on the planning node | 221; 265 | 454; 679 | 948; 1,349 |
| Causes | 95; 69 | 207; 285 | 426; 648 |
| Ordering | 18; 23 | 49; 46 | 85; 85 |
| The parts, after the headers | 403; 402 | 778; 653 | 911; 1,000 |
| All, with the connection | 1,077; 1,142 | 1,617; 2,051 | 2,789; 3,198 |

**Why the last were last.** We had expected the robots with the largest backlogs. The last four had 385,000 to 634,000 events; the four largest had about 1.5 million, and needed 11 to 32 s.

- *A slower machine, and waiting for it.* The host took 1.8 of one server's four cores. It wrote 100 to 130 MB/s, and two healthy servers kept the same pace, and finished with it.
- *More work.* Servers wrote 2.1 to 7.1 GB. The two with 7.1 GB had finished after 28 s, so that imbalance bounds the storm at 21 s, but was not its tail.
- The slowest exports were by zone, in the storm's busiest seconds. Their phases follow each other, and each waits for the slowest of some 20 replicas.

So the servers mostly waited, and the next changes concern how they coordinate: no backlog at a slow replica's pace, and fewer dependent rounds in an export.

## Run 2: with replica groups, credit, parallel backlog, hedging and the requesting evaluator

The build preceded 6a5caf52, so a slow third replica still paced its peers' backlog. The load lasted 52 s, for 209 investigations, of which 95 began during the storm.
The audit was clean. 331 million events took 960 core-seconds, which is 345,000 per core-second. **The run does not qualify**: the investigations' p99 was 2.8 s.

| | Run 1 | Run 2 | Limit | Run 2 over the limit |
|---|---|---|---|---|
| The storm | 42.9 s | 23.8 s | 9.3 s: 3.6 GB a server, at the 387 MB/s that one sustained for 4 s | 2.6 |
| Server CPU, core-seconds | 1,230 | 960 | 414 | 2.3 |
| An export during the storm: median | 1.13 s | 0.86 s | 0.27 s | 3.2 |
| An export after it: median | | 0.37 s | 0.27 s | 1.4 |
| The slowest 1% of all exports | 3.0 s | 2.8 s | 0.27 s | 10 |

| Phase of the storm, in seconds from its start | Half | 90% | Last | Long tail |
|---|---|---|---|---|
| Robots have their first acknowledgement | 3.2 | 5.2 | 6.7 | 1.5 |
| Robots have uploaded their backlog | 14.0 | 19.4 | 23.8 | 4.4 |
| Servers have replicated their part | 17.1 | 22.7 | 23.4 | 0.7 |

| A server's four cores, up to the robots' 90% | Cores | Share |
|---|---|---|
| Computing in the node | 0.94 | 23% |
| The tunnel and the kernel's own threads | 1.09 | 27% |
| Idle while a disk request is open | 0.05 | 1% |
| Taken by the host | 0.19 | 5% |
| Idle | 1.71 | 43% |

The node's core-seconds: verifying backlog 256, live connections 175, queries 144, replicating backlog 129, the main runtime 100, disk threads 95, receiving backlog 37.

| Phase of an export by robot, in ms; by zone | Median | 90% | Slowest 1% |
|---|---|---|---|
| Index lookup | 22; 31 | 138; 307 | 214; 545 |
| Log proofs | 49; 50 | 227; 338 | 377; 492 |
| Margins | 41; 42 | 206; 414 | 395; 777 |
| Causes | 81; 51 | 231; 190 | 483; 472 |
| The parts, after the headers | 147; 137 | 250; 311 | 392; 480 |

**Why the last were last.** Servers now wrote 2.9 to 4.0 GB, and the last four were neither the busiest nor short of cores. They wrote 130 to 170 MB/s where others wrote 300; why was not traced.
All but one of the exports above 1 s began in the 15 s in which servers wrote most. Every round between nodes then took 5 to 10 times as long.

## What stands in the way of a qualifying run

Three attempts ran on the same machines and build as run 2, one run each, all with clean audits.

| Change | Drain | Core-seconds | Live p99 | Export median; p99 | Exports above 1 s, of 208 or 209 |
|---|---|---|---|---|---|
| None | 23.8 s | 960 | 203 ms | 426; 2,785 ms | 44 |
| `backlog_budget_mib = 3`, which halves the storm's rate | 40.8 s | 1,243 | 190 ms | 557; 1,393 ms | 17 |
| Query, read and transfer threads at nice 0, and the backlog's threads lower | 28.8 s | 1,018 | 205 ms | 459; 2,425 ms | 32 |
| Those at nice 0, and the backlog's verification and sockets under `SCHED_IDLE` | 29.1 s | 1,085 | 207 ms | 582; 2,294 ms | 45 |

We guessed that queries waited behind the backlog's threads, since their own threads waited for a core two to five times as long as they ran. Priorities shortened that wait, and barely changed the tail.
So the competitor is probably the tunnel and the host, which took up to 2.3 cores of one server. Half the storm's rate brought exports by robot within the limit, at 0.94 s, but not those by zone, and cost 30% more CPU.

**An export still has five rounds between nodes, one after another, and each waits for the slowest of up to 16 replica groups.** No phase dominates, so no single one can be removed to meet the limit.
The next step is to overlap the proofs and the causes with the margins, or to let each replica finish its robots alone. Neither is built.

## A failure domain loses power

On the same machines and build, 16 of the 48 servers were cut off 7 s into the storm, lost power a second later, and stayed down. The audit of all 376 million events was clean.

| Drain | Live p99; the worst site's; the worst | Export median; p99 |
|---|---|---|
| 66.9 s | 246 ms; 274 ms; 2.2 s | 0.78; 4.6 s |

**It does not qualify.** Nine robots in ten had finished after 34 s. The last four had ordinary backlogs, and were not traced. One request after the load could not confirm its registry; that was not traced either.
The slow disk and the large fleet were not run.

## Where a slow round waits

**The question.** A round between nodes takes 5 to 10 times as long in the storm, and one machine does not show that. Does it wait for the network, for a new connection, for its turn in the scheduler, for a thread or for the disk?
A build with a timer at each of those points runs on the same 48 servers, beside UDP pings between them. These runs skip the final audit, so they count only as diagnosis.

The hosts were busier than in run 2: they took 0.6 of a server's cores at the median, and 2.2 of one. The storm took 55 s and 1,834 core-seconds, and exports 0.94 s at the median and 5.0 s at p99.
The table covers the 108 exports of the storm's first 30 s.

| Wait, in ms | Per export | Median | 90% | 99% |
|---|---|---|---|---|
| A UDP ping between two servers, which takes 2 ms at rest | | 8 | 23 | 50 |
| A new connection of the class `Query`; `QueryData` | 16; 12 | 42; 26 | 77; 63 | 145; 130 |
| A read's turn in the scheduler, if it waited at all | 24 | 27 | 156 | 348 |
| A read of one record of the log, mostly one after another | 51 | 13 | 35 | 75 |
| A decoding job's wait for a thread of the planning node | 29 | 36 | 211 | 544 |
| A job of under 0.1 ms that waits behind those | 9 | 30 to 43 | 260 to 360 | 500 |
| A read of the disk that took over 8 ms | 126 | 13 | 37 | 107 |

The guess that the tunnel's queues were the cause was wrong: they explain a tenth of a second in five rounds. The causes were in the product.

- The planning node used 360 ms of CPU for an export, on a machine that had one core to spare. Each phase's small jobs queued behind that work.
- A node plans an export about every 12 s, so most of its connections were new. With real investigators all would be.
- The proofs followed the log's skip lists from a node that had none of their records.
- A storm lowers the limit on transfers, and that also left a node only four reads at once.

## Which change brings the exports within a second

**The question.** With warm connections, fewer rounds and replicas that send only the cited entries, do the exports of a storm meet their limit on 48 servers? If not, which of three changes of the scheduler
does it at the least cost: backlog that pauses on a node while it plans an export, a limit on transfers that follows the queries' waits for a core, or a fixed smaller budget? These runs skip the final audit.

The first two runs showed that the slowest exports were planned by servers whose host took over half of their cores. **The next question** is what remains on servers that get their cores,
and with six of the 48 drained, so that they plan the exports and hold no shard.

The build was f9c2d0f4 with the changes that became 2d004702 and 1d1ff535. Each row is one run. The last two ran on other machines, the 48 of 63 that had lost the least CPU time in 12 s of hashing.

| Change | Drain | Live p99 | Export median; p99 | Exports above 1 s |
|---|---|---|---|---|
| None | 51 s | 365 ms | 844; 2,982 ms | 77 of 208 |
| Backlog pauses while its node plans, transfers follow the queries' waits, and query threads have nice 0 | 134 s | 492 ms | 811; 3,441 ms | 154 of 535 |
| Six drained nodes plan all exports | 57 s | 311 ms | 688; 1,671 ms | 38 of 228 |
| The same with `backlog_budget_mib = 2` | 56 s | 244 ms | 565; 1,425 ms | 15 of 226 |

- **The scheduler's changes failed.** A server with one core left always sees its queries wait, so it held its backlog at the minimum, and its robots needed two minutes. They were never merged.
- **The planning node decides the worst exports.** In the second run, 18 of the 20 slowest plans ran on four servers whose host took 2.0 to 2.9 cores. Such a node halves its query threads to protect live segments.
  Nodes without shards avoid that, and need no new code. A referral to another node was considered and not built: without knowing its peers' load, a node would also refer when all are busy.
- **Choosing machines by a test of the CPU does not work.** The hosts took at most 3% during the hashing, and up to half of the same machines' cores during the storm. They also took up to 4.3 of a robot machine's 8 cores, which
  delays the simulator's investigators and its acknowledgements.
- **A smaller budget cost no time here**, because the slowest replica group ended both storms.
- In the last run, the disks of two servers took 0.2 to 2.3 s for a commit over ten seconds. Half of the slowest exports fell in those seconds, and waited for a part.

## The runs of release 0.4.0

**The questions.** Does the worst hour qualify on the released code, with the default settings or with six drained nodes and a smaller budget? Is anything lost when a failure domain loses power, and when a disk is slow?
Do 75 servers keep every site of the large fleet within the limits? Each of these runs has its full audit.

The build was bf36b127, with `--profile fast`. [Full size](../../docs/full-size.md) has each run's figures. Four later commits changed the product: f151b25a, 88c4b4bd, 39ea24d4 and e8941746 fix erasures, cases and the stream,
none of which these runs use.

### The worst hour, with the default settings

| | Measured | Limit, counted as in run 2 | Over the limit |
|---|---|---|---|
| The storm | 77.1 s | 9.3 s | 8.3 |
| Server CPU, core-seconds | 2,268 | 474, for 379 million events | 4.8 |
| An export: median; slowest 1% | 0.84 s; 5.7 s | 0.27 s | 3.1; 21 |

| Phase of the storm, in seconds from its start | Half | 90% | Last | Long tail |
|---|---|---|---|---|
| Robots have their first acknowledgement | 3.2 | 5.2 | 7.3 | 2.1 |
| Robots have uploaded their backlog | 19.6 | 45.2 | 76.8 | 31.6 |
| Servers have replicated their part | 20.6 | 46.8 | 76.0 | 29.2 |

| A server's four cores, up to the robots' 90% | Cores | Share |
|---|---|---|
| Computing in the node | 0.76 | 19% |
| The tunnel and the kernel's own threads | 0.77 | 19% |
| Idle while a disk request is open | 0.15 | 4% |
| Taken by the host: 0.23 at the median, and 2.5 at most | 0.62 | 16% |
| Idle: finished, or waiting for a peer | 1.70 | 42% |

| Phase of an export by robot, in ms; by zone | Median | 90% | Slowest 1% |
|---|---|---|---|
| Index lookup | 78; 172 | 137; 268 | 220; 347 |
| Margins | 165; 181 | 288; 406 | 495; 734 |
| Decoding that remains after them | 11; 18 | 236; 461 | 2,179; 4,912 |
| Causes | 146; 80 | 310; 285 | 582; 1,691 |
| Log proofs that remain after those | 1; 1 | 3; 13 | 72; 121 |
| The parts, after the headers | 222; 227 | 364; 474 | 1,012; 879 |

**Why the last were last.** The last three servers finished together, with the mean amount of work. The host took 2.1 and 2.2 cores of two of them, and the third waited. An acknowledgement needs two of a group's three replicas,
so one slow replica is passed, and two are not. The live load costs about 20 core-seconds for each second of that tail. The slowest exports spent their time in decoding, as they do on a planning node that is short of cores.

**These figures are much worse than those of run 2,** which drained in 23.8 s for 960 core-seconds. The hosts took three times as much at the mean. No run alternated the two builds on the same machines,
so a regression is not excluded. Builds between the two took 55 and 51 s on hosts that were as busy.

**What would come next.** The balance counts the load that robots send, and not the speed of a node. Moving shards away from a node that is short of cores, and planning no export there, addresses both tails. Neither is built.

### Drained nodes and a smaller budget

We left out the servers and robot machines of which the hosts had taken most in the run before. That did not help: the hosts now took over two cores of six other servers. With three drained nodes as planners, no export
exceeded 1.9 s. The storm took 91 s, and 35 of 363 exports took over a second; the slowest of them waited for their parts.

### A failure domain loses power, and then a disk is slow

Sixteen servers lost power 5 s into the storm, and stayed down. From 49 to 69 s, the disk of another server was limited to 20 operations a second. The audit found all 381 million events.

| Period, from the storm's start | Live p99 of its slices of 5 s | Exports: median; worst |
|---|---|---|
| 5 to 15 s | 410 to 418 ms | 2.5; 15.8 s |
| 15 to 25 s | 336 to 426 ms | 8.1; 13.5 s |
| 25 to 45 s | 279 to 315 ms | 0.7 to 1.2; 4.6 s |
| 50 to 70 s, with the slow disk | 4.0 to 15.7 s | 0.9 to 1.3; 3.6 s |

With a domain down, the slow disk is one of the only two copies of its shards, so their acknowledgements must wait for it. It could not keep up with their load. The slow disk alone was not run at this size.
The exports of the 15 s after the power loss were slow in every phase, and three times as slow as in the earlier run, in which the domain was cut off first. That is not traced.

### The large fleet

Seventy-five servers and 40 robot machines ran `large-fleet.toml`. The servers used 87 cores, as in release 0.2.0, and the network 47% of their busy time. The hosts took 0.74 of a server's cores at the mean, and 2.5 at most.

**It is far worse than the run of 0.2.0,** whose live p99 was 1.1 s. The cluster saved about 8.8 million of 9.0 million events a second, so 16 million were unsaved after a minute. The last 5 million of them drained at
only about 100,000 a second. The live median was 270 ms, the p99 57 s, and 48 of the 150 sites had a p99 above 5 s; the best had 655 ms. The simulator was itself late by 36 ms at p99. That rate suggests a few overloaded
replica groups, but they were not identified, and a regression is not excluded.

**The audit failed** with 832 `lost_event`, 735 `false_incompleteness` and 40 `failed_query`. Its 40 partitions read the site of 4,000 robots at once, and nodes refused queries for lack of capacity, memory and temporary space.
The report keeps 20 violations of each kind. All 20 lost events were in that site, in spans that the answer named `replicas_unavailable`. Afterwards we repeated the first of those queries: it was complete, and had the missing events.
The others were not repeated, and a count of the whole fleet did not end within 45 s.

The product has one further later commit, which intersects two sets of sequence numbers in one pass.

## Three builds on the same machines

**The questions.** Is release 0.4.0 slower than aa3b9270 on the same 48 servers, or were its hosts busier? Where does its time go before the work on slow machines, also with a tenth of the servers at half of their CPU,
and where after it? One machine cannot hold the storm, and has neither 48 links nor 16 replica groups whose slowest ends the storm.

**The method** is that of the first section, with 20 robot machines. Each build ran its own simulator, and each run had its full audit, which was clean. The four runs followed each other within 25 minutes on the same
machines, once each. The hosts' load moved between machines from run to run. A server "at half CPU" had a real-time process on each core that ran for 10 ms of every 20.

**The limit is 18 s.** Three copies of the backlog are 148 GB. The median server received 184 MB/s in its best three seconds, which is 8.8 GB/s on 48, and live traffic takes 0.5 GB/s of that. This is a measured
rate, and no specification of a link. The CPU's floor is 430 core-seconds, or 2 s on these cores. An export's limit is 0.27 s, as above.

### Before

| | aa3b9270 | 0.4.0 (f3a6b9d7) | 0.4.0, five servers at half CPU | 0.4.0 without the tick of small batches, and `tolerated_commit_delay_ms = 35` |
|---|---|---|---|---|
| Drain, in s; over the limit | 160; 8.9 | 31; 1.7 | 61; 3.4 | 46; 2.6 |
| Server core-seconds; events per core-second | 4,594; 99,000 | 1,534; 220,000 | 2,084; 175,000 | 1,753; 200,000 |
| Robots have their first acknowledgement: half; 90%; last | Not reported | 3; 5; 7 | 3; 5; 6 | 3; 5; 6 |
| Robots have uploaded | Not reported | 20; 26; 31 | 20; 31; 61 | 20; 34; 46 |
| Servers have replicated their part | 64; 151; 157 | 23; 29; 30 | 23; 49; 51 | 21; 39; 44 |
| Live acknowledgement, in ms: median; p99 | 121; 209 | 139; 283 | 133; 299 | 127; 207 |
| Export, in s: median; p99 | 1.41; 5.6 | 1.01; 2.9 | 0.60; 2.7 | 0.67; 1.7 |
| The same in the storm's first 20 s: median; worst of about 80 | Not reported | 1.21; 5.4 | 1.01; 5.7 | 0.84; 1.7 |
| The fullest server over the mean | 1.39 | 1.19 | 1.17 | 1.22 |
| **A server's four cores until 90% of the servers had finished** | | | | |
| Computing in the node | 0.54 | 1.08 | 0.78 | 0.85 |
| Sending and receiving in the tunnel, and all other busy time | 0.65 | 1.16 | 1.08 | 0.92 |
| Idle while a disk request is open | 0.06 | 0.05 | 0.05 | 0.07 |
| Taken by the host | 0.23 | 0.16 | 0.10 | 0.25 |
| Idle | 2.51 | 1.54 | 1.98 | 1.91 |
| The node's threads, runnable without a core | 0.47 | 1.88 | 1.30 | 1.23 |
| Cores that the host took of a server: median; 90%; most | 0.0; 0.6; 2.0 | 0.1; 0.3; 1.1 | 0.1; 0.1; 0.6 | 0.1; 1.0; 2.0 |
| The same of a robot machine's eight | 0.1; 1.6; 2.0 | 0.1; 1.1; 3.8 | 0.1; 2.6; 4.3 | 0.0; 1.0; 1.1 |

**Release 0.4.0 is no regression.** It was faster than aa3b9270 in each of its three runs, also in the last, in which the hosts took as much of the servers.

**Why the last were last.**

- *aa3b9270: a slower machine, and waiting for it.* The host took 1.9 and 1.5 cores of two of the last three servers. For its last 115 s the storm drained at under 500,000 events/s.
- *0.4.0, first and second run: a slower robot machine.* We had expected the five slowed servers, and at first took the 61 s for their effect. But they kept a median of 4 MB in transit. The 25 last robots all ran on one
  robot machine, of which the host took 4.3 cores. It still had 1.2 idle cores, and sent 18 to 50 MB/s where the others sent over 100. Its robots' pacers took their own scheduling delay for a queue on the link.
  The last one sent under 4,000 events/s for 10 s, to idle servers.
- *The last run: slower servers.* Those of which the host took 1 to 2 cores lowered their limit on transfers to about 1 MB.

**What else the runs show.**

- The tick of small batches saves no CPU at this size: the live loops used 0.21 cores with and without it. The run without it met the live limit, but its robot machines were also the quietest.
- The node's threads waited for a core for longer than they ran, while 1.5 cores were idle. These machines' kernel is started with `sched_vcpu_pack=15 preempt=none`, which we take for the cause; we did not change it.
  An export's threads waited two to five times as long as they ran, so each of its steps costs about three times its idle time.
- Replica groups have removed the uneven placement: the fullest server is within 1.3 times the mean in all three runs.

### Between

**The question.** On one machine, the changes for slow nodes end both collapses. Do they at full size, where the delays are the hosts', and what do they cost the live p99?

One run on other machines had a development build of 389447d3's changes, `small_batch_interval_ms = 0`, and five servers at half CPU. Its audit was clean. Forty-five servers finished after 23 s, and the live p99 was 231 ms.
The storm took 40 s, because two of the slowed servers shared a replica group. That group drained at about half the rate of the others, without a collapse. Exports took 0.70 s at the median, and 3.6 s at p99.

### After

**The questions.** What do all changes together gain over 0.4.0 on the same machines, with and without slow servers? Do 75 servers now keep the large fleet within the limits, with a clean audit?

Five storms ran on a third set of machines, once each, and every audit was clean. The first two had a build with a fix that was [withdrawn](#a-fix-that-was-withdrawn) because of them.
The table has the other three, in their order. The build of 0.4.1 is f96e9dad.

| | 0.4.0 | 0.4.1 | 0.4.1, five servers at half CPU |
|---|---|---|---|
| Drain, in s; over the limit of 18 s | 38; 2.1 | 28; 1.6 | 34; 1.9 |
| Server core-seconds; events per core-second | 1,549; 222,000 | 1,355; 247,000 | 1,521; 224,000 |
| Robots have their first acknowledgement: half; 90%; last | 3; 5; 6 | 3; 5; 6 | 3; 5; 6 |
| Robots have uploaded | 19; 28; 38 | 17; 23; 28 | 18; 25; 34 |
| Servers have replicated their part | 21; 28; 37 | 20; 24; 28 | 21; 29; 34 |
| Live acknowledgement, in ms: median; p99 | 135; 223 | 137; 225 | 139; 258 |
| Export, in s: median; p99 | 0.70; 3.1 | 0.79; 3.6 | 0.85; 3.5 |
| The same in the storm's first 20 s: median; worst of about 80 | 0.90; 3.1 | 0.98; 4.0 | 1.07; 3.7 |
| The fullest server over the mean | 1.19 | 1.17 | 1.48 |
| **A server's four cores until 90% of the servers had finished** | | | |
| Computing in the node | 0.99 | 1.08 | 1.00 |
| Sending and receiving in the tunnel, and all other busy time | 1.12 | 1.27 | 1.33 |
| Idle while a disk request is open | 0.06 | 0.06 | 0.06 |
| Taken by the host | 0.16 | 0.13 | 0.14 |
| Idle | 1.65 | 1.44 | 1.45 |
| The node's threads, runnable without a core | 1.68 | 2.08 | 2.12 |
| Cores that the host took of a server: median; 90%; most | 0.1; 0.4; 1.6 | 0.1; 0.2; 0.4 | 0.1; 0.3; 0.9 |
| The same of a robot machine's eight | 0.1; 1.0; 2.1 | 0.0; 0.3; 0.3 | 0.0; 0.5; 2.5 |

**These single runs do not show a gain.** The hosts were quieter in the second, and 0.4.0 drained in 31 s on the first machines. Exports were slower than in 0.4.0, by zone 1.05 s at the median against 0.81.
A faster storm leaves them less, and more resent records may be decoded on the planning node; neither is traced.

**Why the last were last.** In 0.4.0, the host took 1.6 cores of one server, and its two peers finished with it. In 0.4.1 the last three servers finished together, 4 s after the others, and lost no more to their hosts than those.
In the third run, one of the last three was a slowed server. Why one server then held 1.48 times the mean is not traced.

### A fix that was withdrawn

Commit ecddc66c checked the coverage of the site's other robots before each query by robot (K81). With 400 robots on one machine it cost 40 ms, or 280 ms if all were unsealed. In a storm, hundreds of robots are incomplete.

| | With the check, beside the large fleet | With the check | Without |
|---|---|---|---|
| Median export by robot; by zone, in s | 3.04; 1.55 | 1.61; 0.88 | 0.68; 1.05 |
| Cores of a server's query, read and transfer threads | 0.43 | 0.28 | 0.17 |
| Drain; live p99 | 42 s; 406 ms | 41 s; 274 ms | 28 s; 225 ms |

We first suspected the new hedge of a starved planner, but the second run logged only one. In that run, one group with 0.6 to 0.9 idle cores a server received 110 MB/s and was the tail.

### The large fleet, with the same check

Seventy-five servers and 40 robot machines ran `large-fleet.toml` once, with `run.history_s = 1`, so that every robot has a zone from its start. **The run was valid, and its audit of 598 million events was clean. It does not qualify.**

| | 0.4.0, on other and busier machines | Now |
|---|---|---|
| Saved, of 9.0 million events/s | 8.8 | 9.0, with 2.3 million in transit throughout |
| Live median; p99; the best and the worst site's p99 | 270 ms; 57 s; 655 ms; 102 s | 221 ms; 795 ms; 377 ms; 1.2 s |
| Investigations: median; worst | 37 s; 117 s | 3.5 s; 35 s |
| A server's four cores | | 1.27 in the node, 1.46 elsewhere, 0.14 taken by the host, and 1.10 idle |

All investigations above 10 s began in the first 33 s, and the slowest waited 5 to 15 s for their index lookups. How much of that was the withdrawn check is not known, and the run was not repeated without it.

### What stands in the way

| Target | State | What stands in the way |
|---|---|---|
| The storm within twice the limit, and the fullest node within 1.3 times the mean | Met in one run. With five slowed servers the time was met, and the fullest node was not | A group with two slow machines drains at their pace. They still coordinate two thirds of its backlog |
| A live p99 of 250 ms | Met in one run, at 225 ms; 258 ms with five slowed servers | The seal interval and the round trip leave a storm about 70 ms |
| An investigation p99 of 1 s | Missed: 3.6 s | The planning node decodes most of a zone export: 0.16 s at the median, 0.9 s at 90% and 2.2 s at worst. Without that, the four dependent phases and the body take 0.6 s at the median |
| The large fleet qualifies | Missed | Live sockets use 0.85 cores of a server and wait 0.54 for one, and the tunnel uses more than the node. Why the lookups are slow is not traced |
| One slow node costs 1.25 times a dead one | Met for slow syncs and packet loss, in single runs | [Slow nodes](../decisions/slow-nodes.md#what-remains) has the stopped and the capped node |
| Investigations beside a slow node; more readers than capacity | Missed; not shown | [One slow node](../decisions/one-slow-node.md) and [admission](../decisions/query-admission.md) |
| Goodput in an overload | Missed | [Credit](../decisions/credit.md#what-the-robots-close-in-a-collapse) |

## The cost of the fixes of release 0.4.2

**Question.** Release 0.4.2 checks [a site's observers](../decisions/observer-coverage.md) in each query by robot, and its robots [compare their live links](../bugs/robot/growing-queue-caused-no-hedge.md).
An earlier check of observers was cheap on one machine and made a storm's exports several times slower. Do these changes slow the storm at full size?

**They cost the slower exports about 0.4 s, and no change of the drain is shown.** The builds 6cf81b67 and 06095740, whose product is that of 0.4.1, ran alternately on one set of 48 servers and 20 robot machines, starting with the newer one.
All six audits were clean, and no run qualifies. The hosts took 0.06 of a server's cores, so they were quieter than before. The median server received about 270 MB/s in its best three seconds, which makes the limit 12 s.
Later commits of this release change retention, erasures, forks and the sharing of snapshots among searches, and were not in the build.

| Three runs each | 0.4.1 | 0.4.2 |
|---|---|---|
| Drain, in s | 17.9; 20.4; 19.3 | 19.9; 18.5; 18.5 |
| Server core-seconds | 737; 790; 777 | 819; 767; 763 |
| Thousand events per core-second | 442; 415; 421 | 400; 426; 428 |
| Servers have replicated their part, in s: half; 90%; last, at the median of the runs | 12.6; 17.0; 19.1 | 13.0; 17.5; 18.5 |
| Live p99, in ms | 203; 201; 203 | 213; 209; 205 |
| Export median, in s | 0.70; 0.56; 0.58 | 0.63; 0.61; 0.57 |
| Export at 90%, in the first 20 s | 1.4; 1.3; 1.5 | 1.8; 1.9; 1.7 |
| The worst of about 75 exports | 4.6; 4.2; 3.2 | 4.5; 5.5; 3.2 |
| The fullest server over the mean | 1.27; 1.16; 1.24 | 1.19; 1.30; 1.44 |
| A server's four cores until 90% had finished: node; kernel and tunnel; disk; host; idle | 0.88; 1.13; 0.05; 0.06; 1.86 | 0.89; 1.12; 0.05; 0.06; 1.86 |

The last servers of each run had lost at most 0.3 cores to their hosts, and why they were last was not traced. Neither was the share of each change in the exports' delay, nor the fullest server of the third run.
