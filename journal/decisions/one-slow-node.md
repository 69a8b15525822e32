# No request waits for one slow node

**Problem.** With one of six nodes on a slow disk, the p99 of investigations was about 5 s. A reader waited until its own node had applied the
leader's newest entry. Log heads add four entries a second, each application syncs, and an export confirmed twice, and once more for each part. The
node's `/health` answered at once, so the client never tried another node. Reads of the log tried replicas one after another, for 1 or 2 s each.

**A wrong answer beside it.** A query starts on the local state while that is confirmed, and started again if a hand-written list of fields had
changed. The list lacked imports, gaps and retention. `node_with_a_slow_disk_names_an_import_that_it_has_yet_to_apply` failed on it.

## Choices

| Question | Choice | Rejected by reasoning, and not built |
|---|---|---|
| What does an answer depend on? | Every command, unless `is_head_update` lists it. A forgotten command costs time, and not a right answer | A list of fields, or a version in the state that commands must remember to advance |
| Who confirms? | A majority of the voters, from their logs in memory | The leader with a registry version: its read index waits for its own disk, so a slow leader delays every node |
| When does the client hedge? | When the heartbeats of the request itself have lost 250 ms | A fixed delay: it repeats every long query, and doubles the load during an overload. A probe on a second connection: it costs a distant client a handshake |
| How often does a query wait for one replica? | Once: a replica that a hedge has overtaken is asked last for 2 s | The failure detector alone, which needs 2 s and never sees a slow node |

The audit log needed no change: an entry already waits for any two of three copies.

## Measurements

`slow_node_tests`, seed 0, virtual time, about 350 requests per row: exports, queries, searches, counts and explanations in equal shares, which start at
each node in turn. Each node is slow for 5 s. The healthy tail is the simulated network's retransmissions. The changes were measured only together.

| One of six nodes | Before: median, p90, p99 (ms) | After |
|---|---|---|
| Healthy | 44, 156, 348 | 43, 139, 348 |
| Disk jobs take up to 1 s | 67, 2,554, 4,699 | 47, 212, 415 |
| Jobs take up to 200 ms, packets up to 100 ms | 235, 1,484, 3,112 | 55, 319, 502 |
| Paused | 95, 591, 2,311 | 54, 309, 525 |
| 5% of its packets are up to 500 ms late | 77, 502, 1,011 | 53, 328, 965 |

`scenarios/gray-node.toml` at scale 0.2 ran three times, with both binaries at once, on a machine with a load average of 100. Live
acknowledgements took 5 to 31 s at the p99 in both, so these runs decide nothing. The queries' p99 was 14.8, 15.5 and 15.9 s before, and 2.3, 14.2 and 2.0 s
after. In two of the three runs, both binaries failed the audit with `FalseIncompleteness`.

That was an error of the audit. Starved or paused nodes and a long link delay did not reproduce it in nine runs. Stopping the simulator nine times for 2.5 to 4.5 s did once, with 17 `not_sealed`
spans at the ends of windows. A stalled robot reads a time reply late, so its anchor dates the next watermarks seconds earlier, and `not_sealed` is true. The audit's margin was a fixed 2 s.
It now includes the robot's greatest time uncertainty. This cause is inferred from the code: a repeat of those stops passed with and without the change.

The admission of queries then added a call to the site's arbiter. With a hedge after 100 ms, the p99 beside a slow processor rose to 922 ms; after 25 ms it was 518.
The test's largest window turned out to be too narrow for parts, and is now wider. With both changes, the p99 is 474 ms beside a slow disk, 603 beside a slow processor, 567 beside a pause and
796 beside packet loss. The healthy p99 is about 280 ms.

## A starved node

**Problem.** At full size, the slowest exports spent 2 to 5 s decoding on the node that planned them. Its heartbeats went on, because they need only a moment of a thread that never yields.

| Option | Outcome |
|---|---|
| Send each heartbeat through the query threads | Rejected by reasoning. A large export delays its own heartbeats, and when all nodes are busy every query runs twice |
| Refuse a query while `must_queries_yield` holds | Rejected. At full size that held in under 1% of the ticks; the threads mostly waited for a core. A refusal also costs seconds if no node is better |
| Compare the CPU time that this node's query threads can get with its peers' | Chosen |

The pool estimates its cores as its limit of threads, divided by the jobs' duration per CPU time, with the waits for a core and the pauses. Each reply to a lookup has that figure.
A node below half a core and below a third of the median is *starved*. It then withholds a query's heartbeats for 350 ms, once, and goes on working. It also sends no prefetch, which would end the client's hedge.
A starved replica is asked last for margins and parts.

**Wrong guesses.**

- The first version stalled on old reports, so the first queries of a general overload ran twice. A stall now ends when the query's own lookups show that the peers are as slow.
- We expected the median to prevent hedges in any general overload. But a node that plans is busier than its peers: with 48 nodes on six cores, 38 of 100 admitted exports asked for one. A site with a queue now has none.
- With a threshold of one core, healthy nodes hedged at 0.8, where the repetition cannot win.

**Measurements.** In the simulation, one node's query jobs take up to 600 ms while its heartbeats are on time. The p90 and p99 fell from 2,372 and 4,477 ms to 306 and 530 ms; healthy, the p99 is about 350 ms.

On real processes, five nodes had two cores each, and 300 robots uploaded. Eight busy loops shared one node's cores. Each run had 30 exports of about 40 robots. The development builds ran alternately, on a loaded machine.

| Median; p90; worst, in ms | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Healthy, before | 295; 395; 441 | 346; 403; 507 | 353; 521; 538 |
| Healthy, after. No export was repeated | 299; 433; 592 | 358; 436; 597 | 423; 616; 959 |
| One starved node, before | 1,002; 2,683; 3,465 | 861; 2,670; 3,462 | 725; 2,052; 2,689 |
| One starved node, after | 714; 1,407; 1,548 | 988; 1,982; 2,799 | 792; 1,504; 2,111 |

**The target of twice the healthy tail and 1 s is missed.** The median stays at about twice the healthy one, so the exports that other nodes plan still wait for the starved replica; in which step is not traced.
The healthy runs were slower after the change in all three pairs, by 1% to 20% at the median. Whether that is a cost or the machine's load is not known.

`gray-node.toml`, with one slow disk, does not starve a node. Its worst exports took 503, 969 and 2,516 ms before, and 532, 1,953 and 1,217 ms after. A full run of CI shared the machine with the last two pairs.

The test of packet loss depends on its schedule. Its p90 was 345 ms before these changes, 477 ms with them on one base, which fails its limit of 450 ms, and 326 ms on the next base.

## Open

- Packet loss misses the target of twice the healthy p99, and a slow processor is just above it. The likely cause is a request that the slow node plans: it waits for other nodes, so its
  heartbeats go on. The test of packet loss bounds the p90.
- A comparison of branches calls a replica that has just answered, without a hedge. It is needed only if the other replica lags by more than four segments. A sweep paused one of six nodes
  8 to 37 ms into each of 180 queries, and none waited for a replica. With a slow disk on a second node as well, 34 took 1 to 14 s; the quorum writes can also wait for that disk then.
- If the node that answers pauses after its response has begun, the request moves only after 5.5 s, unless it is a part. One of those 180 queries did. A shorter timeout would
  abandon long downloads on a slow link, so this needs a hedge of the whole response.
- With the new schedule, extended seed 17 of the simulation once gave a robot whose window had expired as `selected` in an export and not in the query.
  Both answers named the window as `expired`. The cause is not traced, and the seed passed on the base on which this design was merged.
