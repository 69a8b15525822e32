# One request per primary and round

## Problem

In each round, every primary asked each cited primary which entries had arrived, and then sent the digests to compare. The calls were serial.
The same load made 10 calls a second on 3 nodes, 527 on 12 and 4,425 on 48.

## Options

| Option | Result |
|---|---|
| Send the digests that the previous round's arrivals decide, and ask for new arrivals in the same request | Not built. Every citation would wait one more round, and a rare citation would still need two calls |
| Send recent citations without knowing whether their targets have arrived | Chosen. The cited primary compares those that it can decide, and returns its arrivals |
| Lengthen the round by 50 ms for each cited primary, up to the existing 2 s | Chosen. A node then makes at most 20 such calls a second with up to 40 primaries. Findings and verdicts come later on clusters of over 10 nodes |
| Compare on a follower of the cited shard, without a call | Not built. A follower has no digest cache, so it would read each cited stream's metadata in each round. A call is saved only if the node follows every cited shard of that primary, which needs replica groups |

A citation is sent speculatively at most three times, and only while its target has at most 1,024 pending citations and none on disk.
So an offline or uploading target does not cause the same citations to be sent in every round. Its citations wait for its arrivals as before, which costs a second request in the round that decides them.
The requests to all primaries run at once, so two paused nodes delay a round no longer than one.

## Measurements

One debug binary ran either worker, with a temporary counter of calls between nodes. Robots of one site recorded 10 events a second, of which a fifth had a citation. Each figure is from one run, and each audit passed.

| | Before | After |
|---|---|---|
| Calls a second: 12 nodes, 580 robots | 168 | 84 |
| The same with 1,100 robots | 525 | 220 |
| Server cores with 580 robots, both at once | 1.35 | 1.32 |
| Server cores with 1,100 robots, one after the other | 1.83 | 2.09 |
| `peak.toml --scale 0.003`, both at once: events per core-second; drain | 346,000; 3.3 s | 334,000; 3.5 s |
| `dangling.toml --scale 0.02`, likewise | 174,000; 2.5 s | 229,000; 2.3 s |

The machine was heavily loaded, so these runs show no gain in CPU, and do not rule one out. On 48 nodes the rule gives 1,130 calls a second in place of 4,425; that is calculated, not measured.
Beyond 40 primaries, the calls grow quadratically again, at one for each pair every 2 s.
