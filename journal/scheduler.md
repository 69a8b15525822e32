# The scheduler

No query load may push the live p99 over 250 ms, and goodput at three times the capacity must stay above 90% of its best.
Neither target is met yet; the stalls of tens of seconds and the collapse are gone. `overload.md` has the throttle's design.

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

## What remains

- The first 5 s of an overload are lost mostly to refused batches, which a robot sends again to its standby at once.
- The async worker carries the transfers of queries and repair at full weight, because Raft shares it. It is the likely
  cause of the remaining 2.4 s, but no profile has confirmed that.
- The store's pending limits and bulk throttle, the query memory and a replica's read slots are still separate. The scheduler
  is 150 lines longer than the three modules that it replaced.
- Equal shares of live capacity between sites are tested on a model of the queue, and were not measured on a cluster.
