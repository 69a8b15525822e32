# The scheduler

No query load may push the live p99 over 250 ms, and goodput at three times the capacity must stay above 90% of its best.
[overload.md](overload.md) has the throttle's design. The sections are in the order of the work, and the last ones describe today's scheduler.

All figures are from one quiet 8-core machine that also ran the simulator, in the `fast` profile, **one run a row**. The third
row of each table also includes the changes to the live path that landed meanwhile, so it does not isolate a gain.

## Readers that stall recording

Six one-core nodes record 46,000 events/s, and get three exports a second of a 200-robot site, about twice what they can
answer. One node at a time is cut off, emptied and loses power.

| Step | Live p99 | Slowest query | What it showed |
|---|---|---|---|
| Before | 45 s | 120 s; 65 failed | The live threads had 21% of a core, queries 28%, the async worker 27% and disk threads 23% |
| Query slots and pools shrink on the *lowest* live latency of a tick | Goodput still fell to 26,000 | | A tick without any answer looked healthy, and one fast segment hid the slow ones |
| On the *highest* latency or a stall; threads capped by the present cores | 20 s | 81 s | With one query thread and two readers, the live thread still ran for 451 ms and waited for 908 |
| Those threads pause after each job, at nice 5 in place of 3 | 2.4 s | 91 s; 116 refused | Under 150 ms until the first disk was emptied. Short delays then started the throttle |
| A throttle needs refusals, or 3 s of delay | 2.4 s | 99 s; 133 refused | No gain, so that guess was wrong or incomplete. The delays start when the emptied node recovers |

The main cause was CPU share: a nice value weighs each *thread*, so 8 query threads and 40 readers at
nice 0 to 3 outweighed the live threads. The overload controller then took the delay for too many robots, and throttled
them to one batch in 4 s. That turned a shortage into a stall.

Much higher nice values would act without delay, but they also apply against other programs on a busy host, and a thread
that holds the store's mutex would wait longer. The pauses apply only while `/proc/thread-self/schedstat` shows a busy and
late live thread waiting for its core, so a slow disk does not start them.

Quick refusals had two side effects. A node that is cut off is idle, so its degraded answer won whenever the others refused;
the client now waits instead. And a replica that refuses a read counts as failed, so reads wait 8 s for a slot, not 2 s.

## The first seconds of an overload

The guess was TLS handshakes or the registration of chains, but in `scenarios/overload.toml` both are over before the load
rises. The controller's trace showed this: the node admitted its whole 32 MiB in 2 kB segments, which was 6 s of work. Calls to
replicas time out after 3 s, so nearly all of it was wasted. And the throttle waited for five ticks, each up to 2 s late.

| Step | Goodput per 5 s, in thousands; 294 offered |
|---|---|
| Before | 92, 193, 193, 214, 251, 277, 282 |
| The same controller, another run | 22, 4, 42, 163, 193, 157, 205 |
| The budget is always 300 ms of throughput; the throttle starts within 0.3 s, at three times the delay; random retry times | 77, 272, 250, 337, 363, 327, 338 |

With `--scale 2`, about 590,000 offered, the progress lines give 126, 223, 236, 190, 237, 224 and 232, and 458 once the
load has ended. That run was stopped before its audit. `peak.toml --scale 0.03` still qualifies, with a live p99 of 129 ms.

With a budget of 100 ms and one retry time for all, the robots returned in waves, the node idled between them, and the interval
still grew to 3.7 s on the memory of the last wave's refusals.

## Idle sockets

The listener stopped accepting at 4,096 unfinished handshakes. A limit per address would have refused a site behind one address.
It now always accepts, and closes the oldest handshake of the address that has the most. Beside 4,200 idle sockets to each
node, a robot saves an event in 0.13 s.

The HTTP listener refused an address's 513th connection, idle or not. It now shares that table, and a connection is idle unless
a request is in progress.

## The stall after a fault

The guess had been transfers on Raft's runtime. `/proc/*/task/*/schedstat`, summed by thread name every 5 s, said otherwise: on the
three nodes of the affected shards the *live* thread rose from 10% to 45% of a core, at an unchanged rate of events, and did so
before the emptied node returned. Only a query's read repair writes through that lane. From the code: replicas that are ingesting
always differ a little, so a query asks one to compare a hash, and gave that 500 ms. Past it, the replicas counted as different
branches, and the query read the window from both and saved it again. That made the next comparison later still. It is now
awaited like any other read. No counter confirmed this step alone; the second row below has the limit of the next section too.

| Six one-core nodes, three exports a second | Live p99; worst | Query p50; p99 | Given up |
|---|---|---|---|
| Before, seed 4 | 7,340; 13,599 ms | 46; 94 s | 113 of 249 |
| After, seed 4 | 143; 277 ms | 19; 46 s | 0 |
| With streamed sections and refusal by user, seed 6 | 147; 424 ms | 23; 53 s | 28 |
| The same, seed 4; the simulator lagged by 28 ms | 158; 415 ms | 14; 44 s | 1 |

A query's time includes up to 30 s of its client's retries. In the second row bodies took 13 to 18 s, because nodes admitted plans
faster than replicas sent their parts. A replica now refuses a user's index lookups while that user's reads queue, and bodies
took 1 to 4 s; the time moved to the retries and the other phases.

A second inversion was found by reading: a live batch with a hedged duplicate waited for the comparison of that duplicate, in
pools that pause for the sake of live batches. Such jobs now inherit the live class.

## One limit for the disks and the network

The store paused its bulk writers for at most three quarters of the time, and knew nothing of links, queries or repair. A queue at any
bottleneck is at most the bytes in flight, so one window over all of them, steered by the live delay, needs no model of the device.
`servers.disk_mb_s` and `servers.link_mbit_s` were added to test that. The load is `peak.toml --scale 0.05` with a third of the backlog.

| Controller | Disk of 120 MB/s: live p99; query p99; drain | Link of 500 Mbit/s |
|---|---|---|
| None: both the store's throttle and the window off. A build ran beside it | 1,819 ms; 3,969 ms; 14 s | 360 ms; 4,428 ms; 18 s |
| Minus a fifth or plus a sixteenth per tick, from 8 MiB; 32 reads at any limit. Both runs at once | 299 ms; 1,442 ms; 26 s | 266 ms; 1,168 ms; 27 s |
| Steps in proportion to the delay, from 4 MiB; a read counts as 512 KiB | 211 ms; 1,089 ms; 27 s, beside another run | 156 ms; 398 ms; 30 s |
| The same, with the streamed read path and the store's paced rewrite | 156 ms; 671 ms; 19 s | Not run |

The store's throttle alone was not run on these models. With the first controller the spikes came once a second, with each
investigation's 32 reads of about 1 MB. The price is the drain: a queue that is short is sometimes empty. On an uncapped disk
`peak.toml --scale 0.05` gave 382,000 events per core-second and a p99 of 178 ms before, and 416,000 and 162 ms with the first
controller; that gain is within the machine's drift. With one node killed for 4 s of the storm, the p99 was 152 ms and the worst 235; with one
paused, 152 and 258. Beside a compiler on all cores, the paused run had 295 and 606 ms, and drained in 31 s in place of 11.

When the CPU was the bottleneck, the window fell to 512 KiB and stayed there, since threads of a low weight hold their bytes for long,
and a backlog drained at 58,000 events/s. So it keeps 4 MiB while the live event loop lags.

## Admitted queries that queue

Each request of the client was timed, under the load of the first section. Refusals were mostly quick. But six one-core nodes admitted 48
queries, which then shared the cores, and replicas refused some of those after up to 26 s of work. A node now runs at most two queries per core. The runs
set `max_running_queries = 2`, which is that limit on these nodes. One run a row, each beside another benchmark.

| Running queries | Refusal by the coordinator: p50; p99 | By a replica: count; worst | Admitted plan: p50; p99 | With retries: p50; p99 | Given up, of 249 | Live p99 |
|---|---|---|---|---|---|---|
| 8, seed 4 | 13 ms; 2.2 s | 1,255; 26 s | 6.0; 35 s | 27; 63 s | 39 | 279 ms |
| 2, seed 4 | 74 ms; 2.2 s | 7; 0.4 s | 1.1; 5.9 s | 3; 9 s | 0 | 225 ms |
| 2, seed 6 | 21 ms; 2.2 s | 71; 2.6 s | 2.4; 9.6 s | 8; 33 s | 5 | 252 ms |

The price is that on a node of one to three cores, fewer queries that wait for a slow replica fill all slots.

## The mechanisms

| Before | Now |
|---|---|
| Backlog budget; prioritized budget; repair transfers; a replica's read slots; the store's bulk throttle; none for the archive's reads | `Scheduler::transfers` |
| Memory for large live frames, prioritized frames and backlog frames | `Scheduler::frames` |
| Backlog turns; running queries | `Scheduler::uploaders` and `queries` |
| The store's read permits | Deleted: the pool of reads has as many threads |
| The live budget with its own rule for sites; the throttle's controller | A `FairPool` by site, in [overload.md](overload.md) |
| Query memory | Deleted with slices; see [query-memory.md](query-memory.md) |

## What remains

- The store's limits on unsynced bytes, a peer connection's limit on unanswered bytes, and the limits on open queries and parts are
  still separate. They bound memory and refuse at once, and no delay should change them. The scrubber keeps its fixed rate.
- Stitching and the log have their own threads, but their reads share the pool of all reads.
- A disk that stalls whatever its load, as a host with other tenants can, still costs the p99, and now also slows the drain.
- Robots of one site get equal turns. Serving the largest backlog first would shorten a storm's tail.
