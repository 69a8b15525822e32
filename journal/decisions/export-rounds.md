# The dependent round trips of an export

**The problem.** During a storm on 48 servers, exports missed their p99 of 1 s ([measurements](../measurements/where-the-time-goes.md)). Timers showed three causes.
The planning node used about 360 ms of CPU, its short jobs waited behind its decoding, and each round between nodes waited for the slowest of some 40 replicas.
Later runs added a fourth: one replica with a slow disk or little CPU delayed the margins and the parts.

## What was changed

| Change | Reason | What it gained by itself |
|---|---|---|
| The comparison of branches and the saving of what one replica holds run beside the query, which starts again if either fails | While robots upload, both followed most index lookups | Up to two round trips for each lookup; not timed alone |
| The proofs are awaited after the context, and each robot is decoded when its margins arrive | Each of those phases waited for the slowest replica | Not timed alone |
| A target in a hole that the window lookup has found stays `pending` | Loading it added events and citations in every round | Not timed alone |
| A query has at most one decoding job per core in the pool, and the log's short jobs run on the read pool | A proof of 0.1 ms waited 30 ms at the median, and 525 ms at the p99 | Not timed alone |
| A replica plans a window of at most 32 records in one job | Each further job waited longer than it ran | Not timed alone |
| The early proofs include 512 entries after each planned range | A few entries past the range made the export request all proofs again | In `round_trip_tests`, 7.7 became 5.9 round trips by robot, and 8.2 became 7.5 by zone |
| A replica states in its lookup that it is slow, and then gets no margins and no parts | A hedge starts only after a whole part's duration, so it at least doubles that duration | In the simulation, a replica with a slow disk gets no part; not timed alone |
| The third replica's lookup is no longer cancelled, and a leader that a hedge overtakes counts as late | Each step of a query otherwise found the same paused node again | With the row above, the worst request beside a paused node took 585 ms in place of 2,283 ms, and the p99 545 ms in place of 611 ms |

A replica is slow for one second after a live commit of 150 ms, or after its queries had to yield. That only orders the replicas, so nothing changes if all of them are slow.
The figures beside a paused node depend on the schedule too. After the change of the early proofs, the p99 was 804 ms and the worst request took 2,069 ms. The two worst were explanations.
The likely cause is that each of their many lookups still waits 50 ms for the paused third replica, until the leader marks it as down.
The counts of round trips are medians of 13 exports in one seed, and have moved by up to 2.5 between builds.
Retransmissions caused that, and later moved the count by robot between 5.7 and 9.7. The test's exports now have none, and take 7.4 round trips by robot and 6.9 by zone.

A query that starts again also tries a failed write again. It can then wait 2 s for that write in place of 1 s, and often saves what the first attempt could not.

## Rejected: slices of large records

We guessed that most of the planning node's CPU went to whole backlog records that it decoded for one cited event or one anchor. In commit 1d1ff535, a replica cut those entries out,
and the bundle had them as excerpts. One build ran with and without that at the same time: six nodes on a loaded machine, 200 robots of which 90 return with 300 s of backlog, about 30 exports each.

| CPU per export, in ms | Without slices | With slices |
|---|---|---|
| Decoding and evaluating on the planning node | 252 | 272 |
| Its other jobs: citations, alignment, order and its own sections | 104 | 116 |
| Planning the windows on the replicas | 398 | 421 |
| Encoding the parts on the replicas | 282 | 308 |

The exports of the two runs differed, and how many records were sliced was not counted. No gain showed. A slice also lacks its record's seal and other anchors, so a cited event
could get a wider interval in a bundle than in a query. Slices were removed. A scan still reduces a record that only dates a match, on the node that has read it.

## Not reached

The target of 0.35 times the server CPU of release 0.3.0 for an export was not reached, and only slices were tried. In the profile of the query threads, the largest item is decompressing and hashing records.
A record at a window's end is decoded on the replica to strip its payloads, and again on the planning node.
