# Backlog beside a slow machine

**The problem.** A storm beside one slow node took longer than beside a dead one. A robot took that node's late time answers for a queue on its own link, kept its backlog on that node,
and stayed there once the node limited its credit. At full size, the last robots of one run were those of a simulator's machine that had half of its cores. In another run, the last servers
had half of theirs, and held their limit on transfers at 0.5 to 1 MB.

## The robot

| Cause | Change |
|---|---|
| One node's late answers shrink the pacer's window | A late probe is repeated on the other live link. A queue on the robot's link keeps their order, so an answer that overtakes the probe moves the probes there |
| The robot's own scheduling delay does the same | The lateness of a timer at the probe's deadline is subtracted |
| So does jitter that no timer shows | A late probe does not shrink the window if a recent delay has ended, and the robot's own bytes cannot explain it |
| A connection that runs late writes 20 ms of its rate each time, so its window counts as unused and never grows | One write may carry the bytes of that scheduling delay |
| Backlog stays with a slow coordinator | A late node opens connections to the other replicas. A late connection takes no segment, and at the end a much slower one gives its segments back |
| A robot that has just connected has no standby for up to 3 s, and so nothing to compare with | A probe above the target opens the standby at once |
| A limited credit disables hedges | The live lane leaves a primary that alone limits its credit |

These failed, each on the virtual clock unless it says otherwise.

- **Changing to the link whose last round trip was 15 ms shorter.** After one long sample, both links beat it in turn, and no answer counted as a probe any more. The upload stopped.
- **The minimum of recent samples** was not built. A robot that fills its link alone sees 5 ms and 137 ms in turn, because a probe follows the queue's end. The filter therefore also bounds the robot's own delay by its delivery rate.
- **Any short recent probe as a sign of jitter.** A queue that builds up shows that too, and the incident of `uploads_an_incident_ahead_of_a_staggered_storm` took 1.40 times its floor in place of 1.31.
- **Further connections for a node that only seems late.** One such robot under investigation took that test's live p99 from 465 to 719 ms. The windows now share the increase for an investigation, which alone gave 537.
  A node counts as late only if a later probe shows spare capacity, and the wait starts when a segment is written.
- **Pausing only a connection that is three times slower than another, and giving its segments back at the same point.** In real processes, robots committed their whole backlog before they knew the nodes' speeds.
  They sent 705 MB in place of 656 beside a dead node, and 799 MB beside two jittery ones. Now they send 656 and 742.

The jitter filter alone, with 100 MB over a path of 44 ms that stops half of the time:

| Mean stop | Without | With |
|---|---|---|
| 20 ms | 4.9 s | 4.9 s |
| 40 ms | 6.9 s | 5.6 s |
| 80 ms | 7.1 s | 6.1 s |

It costs latency on a full link whose queue is sometimes empty. The live p99 of `fills_the_uplink_and_keeps_its_queue_short` was 186 ms before, 199 ms without the filter, and 236 ms with it. With all changes it is 227 ms.

## The node

| Cause | Change |
|---|---|
| Each tick with one late segment lowers the limit on transfers | Below 4 MiB it falls only if even the fastest live write of three ticks was 25 ms late |
| Backlog waits for the third copy as long again as for its quorum, which halves the rate that a small limit allows | It does not wait once all third copies have been late for 300 ms |
| A small live batch waits up to 24 ms for the shared tick | A node that is writing backlog skips that. [At full size](../measurements/where-the-time-goes.md), the tick saved no CPU in a storm |

The first version applied the first rule at every size. The logs at full size then showed a median limit of 4 to 14 MB and a live p99 above its bound, so any late segment still lowers a large limit.

## Results

`cbb bench` with 45 robots that return with 4.5 million events beside 105 live ones, on three nodes and 12 cores of a machine that was compiling. The times are until the last acknowledgement.
Each cell is one run with a clean audit. The build had all changes except the shared tick's, the larger write and the earlier standby. The changes' own shares were not measured here.

| Third node | Before: time; live p99 | After |
|---|---|---|
| Dead | 2.4 s; 139 ms | 2.3 s; 139 ms |
| Stopped for 60 of every 120 ms | 10.5 s; 176 ms | 3.3 s; 174 ms |
| Stopped for 900 of every 1,000 ms | | 4.3 s; 137 ms. Its own stitching ended after 12.5 s |
| Syncs of 500 ms | 2.5 s; 141 ms | 2.1 s; 141 ms |
| Loses 3% of its packets | | 2.2 s; 139 ms |
| Receives at most 300 Mbit/s, with a deep queue | 8.6 s; 176 ms | 4.7 s; 344 ms. With all changes 2.9 s; 344 ms, against 2.0 s beside a dead node |
| It and a second node stop for a mean of 20 ms, half of the time; a round trip of 40 ms | 9.4 s; 250 ms | 5.1 s; 221 ms |

The change of the transfers' limit costs about 10 ms where a real queue exists. These runs had 2.7 million events, and the robot's first version.

| All nodes | Before | After |
|---|---|---|
| `disk_mb_s = 120` | 4.7 s; 168 ms | 4.2 s; 180 ms |
| `link_mbit_s = 700` | 4.9 s; 180 ms | 3.9 s; 188 ms |

The capped node's live p99 was a regression, which [a comparison of the two live links](../bugs/robot/growing-queue-caused-no-hedge.md) has since fixed.

## What remains

- A stopped or capped node still adds 1 to 2.4 s to this short storm, so those cases miss 1.25 times the dead node's time. A robot needs some hundred milliseconds to notice the node, and again to take its segments back.
  With three times the backlog, the capped node's storm took 4.1 s against 3.9 s.
- On six nodes, with one stopped for 150 of every 200 ms, the storm took 8.8 s against 1.8 s. That is not traced.
- One simulator thread with 2,500 robots and 40% of a core saved 0.6 of 3.75 million events in 70 s before the larger write, and all of them in 39 to 62 s with it. With 100 robots it needs 4 to 8 s.
  Before that change each connection wrote once in 1.2 s, and a window still grows only once in each such round.
- A slow node stitches its own shards, and nothing moves that work.
- A group with two machines at half speed drained at about half speed at full size. Both had 0.3 to 0.5 idle cores, and still coordinated two thirds of the backlog, because every quorum needs one of them
  and all three nodes were equally late. Moving that verification to the healthy node needs a signal from the nodes.
