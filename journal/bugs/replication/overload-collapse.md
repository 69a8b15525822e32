# Goodput fell to nothing under a lasting overload

**Found by.** The ten-minute run in [overload](../../decisions/overload.md), and then an independent test by a model. It gave three nodes 6% of a core
with SIGSTOP and SIGCONT, and 1,500 robots of 100 events/s. From 30 to 60 s, under 2,000 events/s were acknowledged, mostly ending at zero.

## Causes

Counts of the robots' connections, hedges and refusals per 5 s showed several loops. In each, a timeout threw work away and added more.
Their shares were not measured apart.

| Loop | Fix |
|---|---|
| A node started all handshakes at once, finished each after its robot had given up, and starved Raft | Robots' handshakes take turns. One whose robot has left, or that has waited 5 s, costs no cryptography |
| A robot connected to three nodes at once, then for its standby and its backlog, and sent small segments until it heard of the throttle | A slow handshake is a presumed throttle, and cancels the other attempts. Under a severe throttle there is no new standby. Backlog connections are spread over up to 3 minutes |
| A turn took longer than the robot's 30 s, or the node's 25 s, so the batch came again | The robot's timeouts follow the throttle's interval and the round trip. The node refuses only when the queue has stopped, and drops what a closed connection had queued |
| Anchors and holdings of 1,500 robots took much of the CPU, and stitching, trees and anti-entropy 40% | The first wait for half the throttle's interval, and the others up to 10 s a round. An overloaded replica takes over a shard's trees after 30 s in place of 6 |
| The budget's floor of 2 MiB was many seconds of work. Calls to replicas timed out, which closed their connections | While throttling, the floor is 256 KiB and the timeout 10 s |
| Segments without a quorum were verified, refused at once and resent after 100 ms | They keep their turn for 3 s, the retry time is 1.5 to 4.5 s, and expedited ones are refused unverified while no peer is live |
| A log closed after 30 s although the last one's flush was late, and commits then waited 25 to 40 s for that flush | A log does not age meanwhile. Its size still bounds the memory |

## Results

Development builds with data on tmpfs, on a host with a load average of 50 to 150. The simulator had 6 or 8 threads, since with 2 it fell behind there.

| Nodes' share of a core | Acknowledged events/s, per 5 s | Slowest of four agents' urgent events |
|---|---|---|
| 17%, divided equally; 5 minutes, before the last fix | 16,000 to 73,000, without a decay | 2 s |
| 6%; two runs of 5 minutes | Medians of about 3,000. Each fell below 700 for 25 to 40 s, and recovered | Mostly under 5 s; 86 s at worst |
| 6%, from one moment to the next at 160,000 events/s; 2 minutes | 450 to 10,600 | 10 s |

At 6%, the order of the signals gave the last node two thirds of the CPU, and the first so little that its event loop was over a minute late.
The dips came when the second was starved too, and the third had no quorum.

The lower floor first cut the goodput of nodes whose syncs took 1 s to 3,500 events/s. A node with spare CPU therefore keeps 3 s of its
throughput in progress, up to the old floor, and saved 20,000 to 30,000. When 5% of all events were urgent, and so exceeded the capacity themselves,
some of a quiet robot's urgent events were still unsaved after 50 s.

## Cost

Under a throttle, checkpoints, findings and third copies are up to 10 s later, anchors up to 10 s apart, and backlog starts up to
3 minutes later unless an investigation waits for it. Failover can need a new connection then. No format or message changed. Earlier agents
gain only the nodes' part: 90 to 21,000 events/s in one run of 100 s. An independent test, by a model, measured 38 and 275 events/s with
agents of 0.1.0, against 7,344, and no loss.

## Agents of 0.1.0

They close a connection whose answer is late, and connect to three nodes at once. In a profile of the collapse, TLS handshakes took 31% of
the nodes' CPU, and verifying segments 7%. A node that throttles and lacks CPU now pauses after each robot's handshake, for eight times its
duration and at most 250 ms (`pauses_between_handshakes_only_while_overloaded`).

These are mean events/s from 30 to 130 s, with 1,500 robots, three nodes on 12% of a core, and a load average of about 60:

| Robots | Before | After |
|---|---|---|
| 0.1.0, two runs each | 1,443 and 1,615 | 3,837 and 4,020 |
| Current | 9,951 | 7,628 |
| Current, with a node killed at 25 s | 12,500 | 13,248 |

A robot that must connect during such an overload takes longer, and so do its urgent events. Most attempts of the old agents still fail.
Refusing a segment after 10 s in the queue, with a retry time of 12 to 36 s, ended their reconnections at 12% of a core, but not at 6%.
It lowered current agents' goodput by 10% and 24% in one run each, and `Hello` does not tell the releases apart, so it was not kept.
Keep-alive messages and longer throttle intervals gained nothing.

## Tests

`waits_for_its_turn_in_a_long_queue_with_few_messages`, `completes_one_handshake_with_a_slow_cluster_and_defers_its_backlog`,
`starts_no_handshake_with_a_robot_that_has_left`, `refuses_a_waiting_segment_only_when_the_queue_has_stalled` and
`commits_do_not_wait_for_a_flush_that_outlasts_the_age_of_a_log`. Only the runs above exercise the other changes of the node.

**Open at that time**, and addressed by [credit](../../decisions/credit.md). With 1,500 robots on nodes that share 6% of a core, fb4b1f94 saved 2,247, 390 and 2,731 events/s between 30 and 60 s, where the case requires 3,000.
The first two runs were beside other tests. Several periods of 5 s had under 100 events/s. 4aea3f72, beside the third run, saved 2,753. The cause is not traced.
[Later runs](../../decisions/credit.md#urgent-events-and-the-collapse) found two more loops.
