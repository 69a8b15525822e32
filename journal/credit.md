# Credit in place of refusal

**The problem.** Under the throttle of [overload](overload.md), sites had equal turns, so a robot of a large site waited longest. Zone changes passed the
queue, split each batch, and were refused when replication was late; each refusal made a robot reconnect and resend. With 1,500 moving robots on nodes that
share 6% of a core, goodput [still collapsed](overload-collapse.md).

**The design** is in `docs/replication.md`. It deleted the turns by site, the batch size by site, the allowance of expedited segments, three kinds of refusal,
the hold on a failed turn, the task of each waiting segment, the robot's pacing of batches and its third priority. The window, the lag trigger, the pauses between
handshakes and the robot's longer timeouts remain. The message on the wire is unchanged, so both protocol versions get the same bytes.

## The order of the queue

Oldest first gives equal waits, but a quiet robot then waits as long as a busy one. Exact max-min fairness lets every robot below the mean spend its whole share on
small segments. By a calculation for rates with a sigma of 0.6, that wastes about a quarter of the CPU; it was not built. So a small batch costs its size, and all larger
batches have one flat price.

The simulation's `overload` tests have 58 busy and 2 quiet robots on disks that take up to 400 ms a job. Busy robots wait up to 12 to 14 s in every row. Each cell has the worst latency of
the quiet robot, and of the quiet robot with urgent events, in ms.

| Order | Beside zone changes | Beside urgent events |
|---|---|---|
| By start time; the flat price is an eighth of the batch limit | 1,854; 906 | 2,636; 834 |
| The price is half of the mean batch, and a stalled node lifts the limit | 4,186; 792 | 3,002; 768 |
| The price rises to the whole mean, and is also the burst | 4,131; 10,853 | 6,514; 5,117 |
| By finish time, with a virtual time that never decreases (chosen) | 1,869; 809 | 1,282; 692 |

The guess behind the second and third rows was that the quiet robot's heartbeats exceeded its share. The code shows two other faults, which were fixed together. By start time, a small segment has the
same key as a round of large batches. And when the burst shrank, a new segment was placed behind those that had been queued with the larger burst.

## Results

Development builds, data on tmpfs, on a host with a load average of 50 to 140. The gains of the queue, of the zone changes and of the sockets' turns were not measured apart.

| 1,500 robots, nodes on 6% of a core | Mean events/s from 30 to 60 s | Lowest slice of 5 s in that time |
|---|---|---|
| Before, two runs | 1,469; 626 | 29; 0 |
| The first row above | 9,850 | 3,606 |
| The second row, two runs | 9,897; 5,884 | 3,238; 2,930 |
| The chosen row, two runs beside a test suite; both saved nothing in their first 15 s | 702; 6,047 | 0; 924 |
| The second row, with the earlier robot library | 5,936 | 764 |

One run of the second row still had 20 s below 500 events/s, from 10 s after the nodes were slowed. The run with 702 events/s was not traced, so the collapse does not count as fixed.

`uneven-overload.toml --scale 0.5` with one urgent event in 10,000 ran once, before and after (the first row) at the same time, with all six nodes on one core:

| | Events/s | Slices, in thousands | p99 by site | Urgent p50; p99 |
|---|---|---|---|---|
| Before | 124,488 | 61, 150, 159, 174, 119, 151, 79, 122 | 3.6 to 6.0 s | 0.9; 4.0 s |
| After | 124,545 | 77, 116, 165, 185, 123, 149, 123, 125 | 4.0 to 5.0 s | 0.8; 3.2 s |

Both kept up with the load on average, so this shows no gain in goodput. **Urgent events within 1 s and slices within 80% of the best were missed.** The simulator shared the nodes' core, and the cause was not traced.

## The signal and the site's budget

A tick's maximum latency was compared with the lowest latency of any segment, so ordinary variation looked like congestion. It is now compared with the lowest smoothed maximum.
Since that base is higher, the window adds 150 ms to it in place of 300. The effect on a storm's drain and on its live p99 was not measured.

A site's budget was divided equally among its nodes, so the last robot of a storm got a third of it or less. Nodes now ask each other for their numbers of backlog connections.
Sharing the debt was rejected on paper: each of many nodes could accept a second's budget before it heard of the others.

## What remains

- A robot's credit is unlimited until it hears otherwise, so the first seconds of an overload are still spent on small segments.
- A robot with one unanswered batch waits for that answer, so a quiet robot's latency can be twice that of a write.
- A robot whose own link is slow counts fully in the division of its site's budget.
