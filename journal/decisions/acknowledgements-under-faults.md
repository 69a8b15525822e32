# Late acknowledgements during a reassignment and a one-way partition

**Problem.** When a failure domain died during the peak, the kill cost nothing, but the reassignment raised the live p99 to 319 ms. And in some
runs with a fault of one node, a few acknowledgements waited 7.5 s, for no known reason.

**Method.** The host was too loaded for timings, so every number here is simulated time from `acknowledgement_delays.rs` of the deterministic simulation:
3 to 6 nodes, 3 to 5 robots, and no distance between them. A delay runs from the event to its acknowledgement, so it includes up to 100 ms before the seal.
Nothing was measured on real processes, and the p99 at the peak is not measured again.

## The reassignment

| Change | Worst of 33 seeds that lose a domain | Worst for another shard beside one that cannot be fenced, 2 seeds |
|---|---|---|
| None | 625 ms, then 578 and 362 | Not run |
| Only the unfenced shard's records wait for its fence | 625 ms: no gain | Not run |
| A write that meets a later epoch is repeated by its coordinator | 362 ms | 1,613 and 329 ms |
| Both | 362 ms; the two seeds above had 262 and 223 | 126 and 173 ms |

**The wrong guess** was that the fence causes the delay, because `write_records` held a whole batch for any shard's fence. A fence takes one round trip
while two previous replicas run, so that cost shows only when they do not. It is fixed anyway, since one shard's outage then delayed others.

**The cause** was the write that is on its way when the epoch changes. The surviving peer refuses it, and the coordinator then waits for the only
other replica, which is dead, until the call's timeout. The robot's standby had often been that dead node, so the robot opened a new connection to hedge.
The peer's refusal now names its epoch. The coordinator waits for that version and starts an independent write, which is what a robot's resend
would do, so the model needs no new step. The first write continues, and the first outcome counts. The price is one copy of each record's metadata for each write.

## The 7.5 s

| Attempt | Faults | Worst |
|---|---|---|
| Ten kinds of fault of one node, 16 s each, at 15 events a second and robot | 80 | 466 ms |
| Ten faults in a row, at least 3 s apart | 320 | 478 ms |
| The same with three domains and reassignments | 240 | 398 ms |
| The same, 0.2 s after the last node has recovered | 640 | 3.2 s; 15 to 21 over 1 s, most of them right after a full disk. Not traced |
| 18,000 events a second, and a node that cannot send to its peers, or hear them | 32 | 522 ms |
| The same with `ingest.live_budget_mib = 1` | 32 | **6.7 s**; 9 over 1 s |
| That budget and load, with only one peer cut off | 16 | 315 ms |

So the delay needs a node that runs out of its live budget. A node that is cut off from its peers saves nothing, and its stuck writes use up the budget, whose size follows the rate at which
it saves. It then announces a throttle. A throttled robot hedges only after 30 s or when a time request is late, and this node answers those at once. The robot moves
only with a refusal, after a timeout of 3 or 10 s. A timeout of 3 s and a throttled retry time of up to 4.5 s add up to 7.5 s; that this sum was the figure of the real runs is an inference.

**Fixed with [credit](credit.md).** A node that has spare CPU and saves nothing for 400 ms lifts its robots' limit, so they hedge as usual.
The test `busy_node_that_is_cut_off_from_its_peers_delays_no_acknowledgement` shows it.
