# The coverage of a query's observers comes from the index

A query with `--robot` lists the other robots' events that name a selected robot in `subjects`. An order that a controller [had not uploaded](../bugs/queries/robot-query-silent-about-observers.md) was missing without a word.
Any robot can record its first order at any time, so every robot of the site must be checked, in every such query.

| Option | Result |
|---|---|
| Check only the robots that have used subjects | Rejected, because the first order can be the missing one |
| Run the search's coverage check before the query (ecddc66c) | Exact, and withdrawn. It took a round trip, and evaluated each irregular robot. With 400 robots, a query rose from 102 to 109 ms to 143 to 159 ms, and from 80 to 103 ms to 375 to 381 ms if all were unsealed. In a [full-size storm](../measurements/where-the-time-goes.md#a-fix-that-was-withdrawn), exports took two to four times as long |
| Use the backlogs that robots declare | Rejected without a trial, because a robot that is offline declares nothing |
| Decide in the index lookup | Chosen |

The lookup already opens each stream's index on two replicas, to look for the selected names. In the same snapshot, a replica now checks three things: a watermark follows the window, no hole can be in it, and no overflow, recovery, declared loss or tombstone can concern it.
One replica's statement suffices, because that replica has then also searched every event of the window. So no upload can fall between the check and the search.

The seals' own estimates settle the usual cases with the summary of one block: a live robot, an offline one, and a hole that spans the window. Only a block at an end of the window is split into its records' summaries.
No archived page is read, so an outage of the archive does not reach a query of other robots.

The verdict is coarser than coverage. A type bounds a watermark's lag and a loss's age only by a power of two or four, and an archived extent counts as one block. So a robot can be named near a missing span, or for about a second longer than it is `not_sealed`.
The warning is a caution and no `incomplete` one, because any robot that is switched off would otherwise fail every `--require-complete`. A robot that was suspended throughout the window is not named.

## Cost

Three nodes held 3,000 robots of one site, with one event a second for 35 s. Each build was started three times on that data, alternately, and answered 40 queries of one robot for each window.
These are test builds on a loaded machine. The nodes had just restarted, so every head was in an index page and none in memory.

| For each query, over all nodes | Before | After |
|---|---|---|
| CPU time, all robots covered | 89, 72 and 71 ms | 97, 98 and 103 ms |
| CPU time, all robots unsealed | 96, 72 and 82 ms | 89, 99 and 111 ms |
| Bytes sent, in the runs with the fewest | 143.5 kB | 149.5 kB |

That is about 4 µs for each robot on each of two replicas, or a third more, whether or not the robots are incomplete. The request and the reply each have one more byte for each robot, and there is no further round trip.
Sharing the index's roots between the two searches gained nothing measurable. The searches for an offline robot were afterwards made to end at the root, which the table lacks. No storm was measured.
