# Follow-up questions: counts, folded ancestors, delays and diff

Four questions could not be answered: has this happened anywhere, what did this robot know, how long did it take to react, and
what differs between two exports. The options below were compared by reasoning, not by measurement, unless they have a number.

## Counts

A search takes the union of two replicas' matches. Counts cannot be united, since the replicas hold overlapping sets.

| Option | Result |
|---|---|
| Count the listed matches on the coordinator | Stops at 10,000, and moves every segment |
| The larger of two replicas' counts | Too low when each misses something that the other has, and twice the work |
| Counts from summaries alone | A summary has the set of its types, not their counts, and only 32-bit digests of names. Almost every block mixes types |
| **A quorum reports its ranges, and each entry is assigned to one holder** | Exact, half the decoding of a scan, and a failed replica's rest goes to the other |

Ranges are assigned by chain, not by stream, because a salvaged entry can also arrive sealed. Summaries skip blocks and records, and
the rest is counted from headers.

One run of 220 robots gave a count of 988,161, exactly the events that the simulator had saved. Server CPU for 200 robots and 10 s,
as the mean of five requests to three nodes of the development build on a loaded machine; `cbb status` took 0.018:

| Request | Matches | Core-seconds |
|---|---|---|
| A type that no event has | 0 | 0.026 |
| A type of 1 event in 10,000: count, list, `query --type` | 39 | 0.036, 0.088, 1.07 |
| A type of 1 event in 500: count, list | 614 | 0.14, 0.54 |
| Count of all events | 301,377 | 0.31 |

Cost follows the matches, but a listed one costs 0.85 ms. The profile is flat, and led by checksums, copies and the parsing of summaries:
the store reads a whole block for one record, on two replicas for the scan and once more for the answer. Reading single records is the next step.

For progress, slicing the range in the client would count events at each boundary twice, and audit each slice. The node sends
progress lines instead. A response that has started cannot fail over, so they start only with the scan, and the command asks
for them only on a terminal.

## Ancestors

The latest 50 ancestors of a robot at 150 Hz are a third of a second. Folding consecutive runs, as the page did, gains nothing
unless the server also reads further back, and interleaved topics leave no runs of one type. So events fold by robot and type, and
the latest of each type stays listed: it is what the robot knew. Ranking by time alone lets 200 other robots' odometry fill the
limit, so robots rank by their distance in citations. A first version could list another robot's event and fold the message that
connects it, which the simulator's audit forbids; each event now brings its links. A history that fits the limit is not folded, which keeps small answers as they were.

Treating events that cite different robots as different types was wrong: with dense citations every odometry event became rare, and
hid the brake again. The latest citation of each robot now ranks after every robot's types.

A fixed, larger look-back would refuse robots with camera payloads. Chains grow in steps instead, sized by the bytes per entry seen so far.

The price, with 200 robots at 150 Hz of which a tenth of the events cite: 0.61 core-seconds and 0.38 s for one explanation, against 0.016
and 0.024 with `--no-fold`.

## Delays

The bounds are the extreme differences of the two intervals. They are not in the JSON of `query`, which is the hot path and whose sliced
form has no cited events. Tables get two last columns, since new fields inside `citations` would change its Parquet type.

## Diff

Two honest exports differ in many events, so a plain list hides the one that matters. Each absence therefore gets its reason from
the other bundle's own claims, and only what both cannot truthfully say is a contradiction. Estimated bounds can be disjoint after a
clock anomaly, so only proven ones count.

## Memory of the tables

`search` and `explain` held the whole response, its parsed copy and the decoded payloads. They now read one line at a time, and keep its row.
For 100 payloads of 4 MiB, the peak of `search` went from 1,204 to 72 MiB.
