# Pacing backlog on a shared link

## The problem

After an outage, hundreds of robots upload through the same access points and site uplink. TCP alone
fills the deepest queue on the way, which is a second in `scenarios/uplink.toml`, and live events
wait behind it. The robots cannot see each other, and the node cannot see the link. Three targets pull
against each other: drain within 1.15 times the link's floor, live p99 under 500 ms, and an
investigation's window within 1.5 times the time that it alone needs.

Both designs measure the queue with the live lane's time requests, pace below TLS so that a 90 KB
segment is not one burst, and give a robot under investigation a higher delay target, so that the
others yield to it without any message between them.

## First design: a rate controller (the parent of a3c7b57)

Every 100 ms it inferred the link's load from the delay's slope and corrected a rate. It passed its own
tests, in which 12 equal robots start together and one of them is investigated for its whole backlog.
The first run of `uplink.toml` showed what those tests hid: the incident took 6.9 s, against a floor of 0.51 s.

- A rate integrates into a queue, and the controller integrates the queue's error into the rate. Two
  integrators with a delay are stable only at low gain, so an investigated robot gained on the others
  by just 11% per sample.
- A robot that connects into a standing queue takes that queue for the link's own delay, and adds its
  target on top. Late robots therefore behaved as if they were investigated.

## Second design: a window that time requests acknowledge (a3c7b57)

A window sets the queue directly, so it is stable at a high gain. Segment acknowledgements are too coarse
to clock one: a single segment from each of 200 robots is 290 ms of this uplink. But the queue is first in,
first out, so the answer to a time request proves that all earlier bytes have left it. Each answer starts a
round of one window, and multiplies the window by the square root of target over measured round trip. An
investigated robot gains about 60% per round. Slow start and the special case for a late probe disappear.

`uplink.toml`, on a shared machine (the simulator's lag shows how loaded it was):

| Controller | Lag p99 | Drain / floor | Live p99 | Incident |
|---|---|---|---|---|
| Rate | 37 ms (void) | 1.68 | 328 ms | 10.7 s |
| Rate | 5 ms | 1.11 | 199 ms | 6.9 s |
| Window | 4 ms | 1.08 | 260 ms | 2.8 s |
| Window, final | 3 ms | 1.12 | 266 ms | 2.6 s |

Each part by itself, in `uploads_an_incident_ahead_of_a_staggered_storm` (the real library on a virtual clock;
12 uneven robots behind 8 Mbit/s). The ratio is to the window's own bytes; its whole segments are 1.22 of that.

| Variant | Incident ratio | Live p99 |
|---|---|---|
| Rate controller | 3.07 | 316 ms |
| Window, adding 100 bytes per round | 1.58 | 412 ms |
| without the limit on a new robot's base round trip | 3.01 | 512 ms |
| without tripling the window when an investigation starts | 1.91 | 447 ms |
| with the full correction instead of its square root | 1.51 | 493 ms |
| adding 30 bytes per round | 1.54 | 425 ms |
| the same, and five times the window at the start | 1.52 | 438 ms |
| adding twice the window's square root (chosen) | 1.58 | 444 ms |

The limit on the base round trip matters most. It assumes 20 ms and lets the estimate rise by 20 ms per second. Its
cost: on a link whose round trip really is 300 ms, a boot's backlog barely moves for its first 10 s or so.

## What failed

- **A question in mid-storm took 13.0 s** with the window controller. A constant increase is too weak to equalize
  windows on a fast link, and priority began only with the next segment, so we suspected starved robots that were
  still sending an ordinary one. The square-root increase and priority from the node's message on, together, gave 4.6 s.
- **Narrowing the margin** around a prioritized window from 3 s to 0.75 s changed nothing in the test, whose
  segments span 13 s. It was kept because segments of 400-byte events span 4 s; it was not measured alone there.

## Starting faster (`e7c1a49`, `456d2d3`)

The report now separates the upload (`saved_seconds`) from the export, and has a second floor that respects the second over
which robots reconnect: 1.00 s against 0.51. The upload took 2.95 s. A window of 640 KB needs about six round trips after the
handshakes, so the time was the queue of the other robots, multiplied. One run each, on a shared, loaded machine:

| Change | Window saved |
|---|---|
| Before | 2.95 s |
| A new connection's target starts at 15 ms; prioritized rounds of 10 ms, with a gain of up to 3; no credit needed; the genesis entry is prioritized too | 2.35 s; 1.94 s with 70 s of backlog |
| Eight times the window at the start; the old window back at the end; the genesis entry unmerged; a target of 180 ms | 1.88 s with 70 s of backlog |
| The same, with the query made before the reconnect | 1.67 s |
| The same, and only the 40 robots return | 1.30 s |

On a virtual clock with a fifth of the robots, restoring the window gained nothing (1.51 to 1.52 s), and the larger start gave
1.39 s. Merging the genesis entry with the 256 KiB after it had cost the staggered test 0.12 of its ratio.

## Long paths (`9430f8b`)

`scenarios/distant.toml`, with round trips of 300 to 800 ms, jitter and stalls, saved no backlog at all for 25 s, which the
audit calls a stall, and then 15,000 events/s. The limit on the base round trip took the whole path for a queue, and jitter
alone exceeded the target. Now at most 250 ms count as an unseen queue, and both thresholds grow with the base. It drains in
41 s, at up to 62,000 events/s. Its links could carry six times that: a round is a whole round trip, and a stall halves the window.

## What remains

- 1.5 times the incident's link floor is 0.77 s, and the robots reconnect over a whole second, so no pacer can meet that.
- Live latency is about 65 ms higher than with the rate controller, and the varying delay triggers hedges
  (83 in 35 s of 12 robots, against none).
- Like any delay-based sender, backlog yields to a greedy TCP flow, down to 2 KB/s per robot.
- All links were simulated queues with jitter. No real radio was measured.

## A capped robot is no gap

A robot whose live data fills its upload limit sends no backlog, and after ten minutes the node reported a `gap`. Reserving
an eighth of the limit for backlog was considered: a segment of 1 MB would still take longer than the node's 90 s idle
timeout at 65 kB/s, and released robots would not have the change. The node now counts the ten minutes only while the robot
has no backlog connection to it. A robot that lies can so stay `backlog_pending`, which still names it in every answer.

## A worst acknowledgement of 61 s

One run with 60,000 robots had a live p99 of 328 ms and a worst of 61 s. Its logs were not kept. The first guess was the
shedding of that build, and the second the node's 16 turns for backlog. Six nodes paused for 3 s recovered with a worst of
6 s, which refuted neither. Three one-core nodes beside a compiler, paused for 1 s, reproduced it on a build without shedding:
the worst was 38 s, and ended with the load.

A live segment that waits for 2 s becomes backlog. A busy node answers time requests late, which the pacer takes for a full
link, so the window shrinks to nothing. What remains is the floor of one segment in 60 s, or 2 kB/s: 60 s, and the second before it.

Backlog of the last 20 s now has a floor of half the rate at which it was recorded. That adds at most half of the live load to
a link, and only after a short outage. A floor for every small backlog was rejected: the last megabyte of each robot in a storm
would fill a slow uplink. `uploads_a_short_outage_although_the_round_trip_stays_long` fails without the floor.

## The target while an investigation waits

With 180 ms, the staggered test had a live p99 of 499 ms against its limit of 500 ms, and a robot's name in the greeting made that 503 ms.
With 165 ms the p99 is 455 ms, and the incident ratio is 1.31 in place of 1.32. No other value was tried.
