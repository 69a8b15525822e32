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

**Design.** `admit_query` takes an open slot, a running slot of the node and one of the site, before the audit entry. All attempts of the query use that admission.
Replicas only queue reads. Parts take open slots, so new queries yield to the transfers of admitted ones. The client treats a retry time as the cluster's: it waits 2 to 3 s, and then asks one random
other node, which also escapes a limit of one node. Clients of bad920cf still try every node, but those attempts read nothing and sync nothing.

One limit for the cluster lets one user's long searches take all slots of a site. So a user below an equal share is admitted beyond the limit, as for open slots ([query-shares.md](query-shares.md)).
The HTTP limits stay, because they apply to every route before a request is parsed.

**Wrong guesses.**

- A timeout of 300 ms for the arbiter raised the simulated p99 beside a node that loses packets to 1.105 s, above its limit of 1 s. A hedge after 100 ms passes that test. While the first arbiter is slow or
  its connection is new, two arbiters grant slots: one simulated burst admitted 11 queries for 8 slots.
- A site without a shard of its own had no arbiter, and so no limit. It now uses the replicas of all sites.

**Measurements.** `many-readers.toml` at a quarter of its robots, with 12 nodes and the simulator on two cores; 240 exports of 32 MB are offered. The machine's load was about 100, each row is one run, and the
runs were not simultaneous, so the times are rough. Each audit passed.

| Version | Answered; refused | Median from the scheduled time | Mean time of an admitted export |
|---|---|---|---|
| Before | 25; 62. The others were late, and never started | 112 s | 44 s |
| 8 slots of the site | 39; 168 | 41 s | 25 s |
| 2 slots | 34; 205 | 29 s | 12 s |
| One export every 4 s | 5; 0 | 5.8 s | 3.7 s |

Further slots mainly lengthened each export, so a site has at most three for each core of its arbiter. The targets, 90% of capacity and three times the idle time, are not shown by these runs.

**Costs.** A site runs at most 8 queries at once by default, where three nodes ran up to 24. An export holds its slots while it waits for a witness. A query that one node refuses for its own limit
reaches another node 2 to 3 s later, and no longer at once.

**Tests.** `run::admission_tests` of the simulation, and `asks_one_node_for_each_retry_time_of_an_overloaded_cluster`.
