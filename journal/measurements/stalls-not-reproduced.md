# Two stalls from many machines, tried on one

Both were found by runs of the simulator ([full size](full-size.md)), and tried again by a model, with development builds on a host whose load average was over 100.

## An export in a cut-off warehouse took 7 to over 13 s

Three central nodes were paused beside a warehouse's three. The documented limit is 2 s on the log, and no `Server-Timing` showed more than 1.4 s there.

| Robots | Seconds after the cut | A client of one warehouse node | `cbb export` with all six nodes |
|---|---|---|---|
| 8 | 0; 1; 3 | 3.7 to 4.3 s; 2.7 to 3.3 s; 0.7 to 1.3 s | |
| 8 | 8 or more | 0.3 to 0.4 s | 3.4 and 3.5 s |
| 400 | 0, or over 8 | 1.9 to 6.9 s, mostly decoding | 13.1 and 8.5 s |

So the long times repeat, but not as a wait for the log. Right after the cut, a node waits up to 2 s an attempt for a leader that it still expects. From the
code, the client spends 350 ms on each central node that it lists first, and asks a second node because the answer is degraded. Nothing was changed.

## One site's acknowledgements stalled for 17.7 s with 60,000 robots

`large-fleet.toml --scale 0.02` passed its audit of 13.9 million events. Its live p99 was 5.9 s and its worst 25 s, but the host was overloaded, and the run was
not examined by site. So this neither repeats nor refutes the stall. Two causes that [overload](../bugs/replication/overload-collapse.md) fixed could produce it: commits that
waited for a late flush, and robots that abandoned a slow queue.
