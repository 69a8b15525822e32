# Marking input that was refused, lost or not heard

## Problem

Four routes lost events and left their robot `covered`. The agent refused a whole event for one bad field, and told
only the caller. The ROS 2 node recorded about 6,700 of 20,000 messages at 10 kHz. The bridge saw `headerId` gaps
but only wrote a note after them. Replay signed a chunk before it had read the chunk's checksum.

## Keep the valid part

One function in the robot library omits what exceeds a limit and counts the event as refused; each route only adds the
fields that it could not parse. The agent therefore reads a line field by field, with one parser instead of a fast
one and a second one for error messages. A partial event is a success with a warning, not an error, because a caller
that retries on errors would record it twice. An oversized payload is omitted rather than cut: half a message decodes
as nothing, or as something false.

## Losses that are found afterwards

`cbb.overflow` covers only the span from its predecessor. A `headerId` gap is found up to 30 s later, after other
vehicles' entries have sealed the window, and a query does not load entries that far behind its window.

| Option | Why not |
|---|---|
| Read `first_monotonic_time` of `cbb.overflow` | Nothing tells the index which later entries to load, and old bundles would evaluate differently |
| Put the age in the summary's flags | The archive recomputes summaries from segments, so those of stored overflow entries would no longer match |
| Look a fixed time ahead | Orders can be hours apart, and every query of every robot would pay |
| **A new entry whose type bounds the age** | Summaries already hold type hashes, and the index tree their union |

`cbb.loss:N` has 17 possible types, so a robot without one costs a query one check of its index's root. Stored data has
none, so no format version changed. What remains: until the loss is found, the span reads as covered, and an exporter
could leave the later entry out.

## The broker's access list

Mosquitto grants a subscription and then filters silently, so a ping proves only the connection. Publishing a probe
was rejected: it proves one topic only, some brokers disconnect a client that may not publish, and a recorder should
not write to a fleet's broker. The bridge uses the standard's own promises instead: a state every 30 s, and an order
before the state that reports it. Before the first state it withholds heartbeats rather than declaring a loss, so a
normal start ends up covered.

## The ROS 2 node

rclpy's executor takes one message per iteration; taking the rest of the queue directly costs 8 µs each. The first
idea, a depth of 100,000, was wrong: Fast DDS stops at 5,000 samples and then discards the *newest*, so 15,000 of
20,000 vanished without a gap in the sequence numbers. Below 5,000 it discards the oldest, and the gap counts them.
`KEEP_ALL` would let the recorder block a robot's publishers.

On a machine with a load average of 115 on 32 cores, in a development build, three runs at 10 kHz each recorded all
20,000 messages. At 26 kHz the node recorded 17,571, and named the spans of the rest.

## UTM coordinates

Northings reach 10,000 km, and a pose's `i32` millimetres 2,147 km.

| Option | Why not |
|---|---|
| A segment format with `i64` | A second decoder, seal and summary layout, for a rare case |
| An origin in the site's settings | A robot must know it before its first event, and a wrong one moves the robot silently |
| Coordinates modulo 2^32, resolved by the map | An export of a site without a map would print wrong numbers |
| **High bits in `heading`** | An angle needs 16 of its 32 bits. Only headings below -208,000 rad change their meaning |

Bounding boxes stay modulo 2^32 mm and are compared at the alias nearest to the area. That can only select more robots.

## Original timestamps of a replay

The header's wall time would have been the obvious place, but it dates boots without an anchor, so an offline replay
would have become a clock anomaly. A side entry with a table of times can lie outside the loaded window. The `source`
travels with its entry into every export.
