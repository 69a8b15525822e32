# Admitting a query once, for the whole cluster

**Problem.** With more exports than capacity on 48 nodes, goodput collapsed. Each node admitted queries by its own limit, although all read the same few replicas.
A busy replica then refused a lookup, after the audit entry and part of the work. The client tried every other node at once, and each attempt did that work again.

**Options.** Only the last one was built.

| Option | Outcome |
|---|---|
| Remove the replica's refusal, and keep each node's limit | Rejected: 48 nodes then run 96 to 384 queries on the same replicas, whose reads time out |
| Ask a replica for its queueing delay before the start | Rejected: a burst passes before the delay rises |
| Take a running slot of one of the site's replicas | Rejected: two nodes can wait for each other's slots, and the limit grows with the replicas although each query reads all shards |
| One replica leases a site's slots | Chosen. It costs one round trip between nodes |

**First design**, in commit f61a9849. `admit_query` takes an open slot, a running slot of the node and one of the site, before the audit entry. All attempts of the query use that admission.
Replicas only queue reads. Parts take open slots, so new queries yield to the transfers of admitted ones. The client treats a retry time as the cluster's: it waits 2 to 3 s, and then asks one random
other node, which also escapes a limit of one node. Clients of bad920cf still try every node, but those attempts read nothing and sync nothing.

One limit for the cluster lets one user's long searches take all slots of a site. So a user below an equal share is admitted beyond the limit, as for open slots ([query-shares.md](../bugs/queries/query-shares.md)).
The HTTP limits stay, because they apply to every route before a request is parsed.

**Wrong guesses.**

- A timeout of 300 ms for the arbiter raised the simulated p99 beside a node that loses packets to 1.105 s, above its limit of 1 s. A hedge after 100 ms passes that test. While the first arbiter is slow or
  its connection is new, two arbiters grant slots: one simulated burst admitted 11 queries for 8 slots.
- A site without a shard of its own had no arbiter, and so no limit. It now uses the replicas of all sites.

**Measurements.** `many-readers.toml` at a quarter of its robots, with 12 nodes and the simulator on two cores; 240 exports of 32 MB are offered. The machine's load was about 100, each row is one run, and the
runs were not simultaneous, so the times are rough. Each finished audit passed.

| Version | Answered; refused | Median from the scheduled time | Mean time of an admitted export |
|---|---|---|---|
| Before | 25; 62. The others were late, and never started | 112 s | 44 s |
| 8 slots of the site | 39; 168 | 41 s | 25 s |
| 2 slots | 34; 205 | 29 s | 12 s |
| The last version: 3 slots, and the hedge to a second arbiter | 25; 206 | 94 s | 45 s |
| One export every 4 s | 5; 0 | 5.8 s | 3.7 s |

Further slots mainly lengthened each export, so a site has at most three for each core of its arbiter. The targets, 90% of capacity and three times the idle time, are not shown by these runs.

**The last version is no better than the old code in its one finished run**, and an earlier run of it did not end within 200 s. The rows with 8 and 2 slots had the timeout of 300 ms and no hedge. Twenty-five exports
of 45 s mean about ten at once, for three slots. So the limit probably leaks: a starved arbiter misses the hedge delay or the timeout, and queries proceed with the second arbiter's slot or with none.
That is not confirmed, because no counter records it, and the machine's load varied. The next step is to count those queries, and to refuse them while the arbiter is live and has recently reported a queue.

**Second design**, which is the present one.

| Defect of the first | Change |
|---|---|
| An overload made the arbiter miss the hedge delay or the timeout, so the limit leaked when it mattered | A node remembers for 10 s that a site had a queue. It then waits 1 s for the first arbiter, and refuses a query that neither answers |
| Eight slots throttle a site on 48 real machines, and are too many for 48 nodes on six cores. No node can count the cores of the others | The arbiter sizes the limit by the queueing delay of an empty read on a sample of the replicas. Two must be late, so one slow node throttles nothing |
| Claims that waited for the site held their node's slots, so both limits filled | The site's slot comes first. A wait for the node's slot then stops the heartbeats, and the client moves on after 250 ms |
| A user's long searches blocked that user's exports | Searches have a share of their own |

A lease from two of three arbiters was rejected by reasoning. It needs no hedge, but a burst can split the grants so that no claim has two.

**Measurements of the second design.** `many-readers.toml` on commit 1b9f4a02, on a quiet machine, with 48 nodes pinned to six cores. Each row is one run, and each audit passed.
An export's time is the sum of its phases and its body. In a separate run, bad920cf answered 115 of 240, over 90 s, with a median of 62 s from the scheduled time.

| Offered | Answered; refused | Answers in each 5 s, without the first and the last | Admitted export: median; p90 | Median from the scheduled time | Server cores |
|---|---|---|---|---|---|
| 1 a second for 10 s | 10; 0 | | 0.48; 0.68 s | 0.49 s | 1.6 |
| 12 a second for 20 s | 182; 58 | 17 to 23 | 1.25; 2.3 s | 14.5 s | 3.0 |
| The same again | 161; 80 | 14 to 19 | 1.16; 2.5 s | 16.8 s | 3.1 |
| 24 a second for 10 s | 161; 80 | 14 to 25 | 1.09; 2.1 s | 16.8 s | 2.7 |

Goodput no longer collapses, and the median export takes under three times its idle time. The limit does not leak: the second arbiter granted 2 of 517 slots, and no query ran without one.

**The target of 90% of capacity is not shown.** The limit was 3 or 4 in nine probes of ten, and the servers used half of their six cores. Either a few of the pinned cores are the
bottleneck, or 5 ms is too strict where eight nodes share a core: a third of the probes found saturation even at one export a second. Runs with fixed limits would tell.

**Costs.** One more round trip between nodes. A query that one node refuses for its own limit reaches another node 2 to 3 s later, and no longer at once.

**Tests.** `run::admission_tests` of the simulation, and `asks_one_node_for_each_retry_time_of_an_overloaded_cluster`.

## Users share the threads

**Problem.** Admission gave a second user a slot at once, but each step of that user's export then waited behind the first user's jobs.

| Change | Reason |
|---|---|
| Each thread pool has a queue for each user. The user with the fewest running jobs goes next | The one queue held up to a job per core of each large export |
| A user without a running job gets a thread beyond the limit, up to twice that limit | A job cannot be interrupted, and a small export has about ten in a row. The thread is not given while the node pauses its queries for live segments |
| Reads of records and margins name their user | All users' reads had one turn in the replica's queue |

The arbiter's probe belongs to no user, and gets no further thread, so it still sees a full pool. A task-local variable for the user was rejected: a query's tasks and its response's body would lose it. The session's `Platform` carries the user.

**Measurements.** One user kept six exports of 1.8 million events running on three cores. Another exported 5,000 events, alternately from that cluster and from an idle one on the same cores. The builds ran alternately, on a loaded machine.
The changes were measured only together.

| Mean seconds, busy against idle cluster; the worst | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Before | 6.81 to 0.43; 12.6 | 2.66 to 0.32; 7.6 | 2.98 to 0.47; 9.4 |
| After | 0.88 to 0.44; 2.3 | 0.54 to 0.38; 1.4 | 0.82 to 0.50; 1.9 |

The ratio fell from between 6.3 and 15.7 to between 1.4 and 2.0. The cost to the large exports was not measured. One user's small export still waits behind that user's own large ones.

## Why many readers leave half of the cores idle

In `many-readers.toml`, the site's 24 replicas are the first 24 nodes, and those are pinned to three of the six cores. In 20 s of overload, the nodes of each core used 20.0, 14.9, 15.2, 4.1, 4.1 and 3.8 core-seconds.
So the busiest core was saturated, and the threshold of 5 ms was not too strict. Goodput did not collapse: the development builds answered 40 exports before the changes above and 43 after, at an even rate, in one run each on a loaded machine.
No run measured the capacity just below the overload, so 90% of it is still not shown directly.

The simulator's audit was also run beside 36 readers of a site of 1,500 robots, on three nodes that shared two cores, with release 0.4.0. The nodes refused 80 of those readers' 96 exports in 70 s. The audit waited, and read all 1.5 million events.
That run named no robot `replicas_unavailable`, so [the wait for a busy replica](../bugs/queries/busy-replica-was-unavailable.md) is shown only in the simulation.
