# The seal interval

## Problem

A live segment costs a signature, a socket read and write, an envelope and three index updates, whatever
it holds. Sealing less often saves all of that. But an event leaves the robot only once it is sealed, so
a wreck that destroys the spool loses the events that matter most.

## Options

`cbb bench scenarios/steady.toml --set robots.sender.seal_interval_ms=N`: 6,000 robots, 900,000 events/s,
12 s, one run each at commit `8196587`, on a 32-core virtual machine without AVX-512, without the final audit.

| Seal interval | 100 ms | 250 ms |
|---|---|---|
| Server cores | 9.6 | 6.1 |
| Stored bytes per event and copy | 240 | 199 |
| Time from emission to acknowledgement: median; p99 | 104 ms; 166 ms | 199 ms; 340 ms |
| Unsealed events of a robot at 150 events/s, calculated: mean; most | 7.5; 15 | 19; 38 |

A line through the two points gives about 100 µs a segment and 4 µs an event. By extrapolation, 50 ms would
take 15 cores and 1 s would take 4.4.

## Decision

100 ms stays the default. A cart at 1.5 m/s moves 15 cm in that time and 38 cm in 250 ms, and the
recorder exists for those centimetres. An urgent event is sealed at once at any interval, together with
everything before it. A fleet that marks its emergency stops and collisions as urgent can set 250 ms
and save a third of its server CPU.
