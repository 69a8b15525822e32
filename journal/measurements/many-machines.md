# Many machines

On one machine every link is loopback, every clock is the same clock, and three replicas share one disk. The full
storm also needs 170 GB. So we ran the cluster on up to 150 server machines and 186 robot machines.
[An earlier entry](measurements-before-0.1.0.md#many-machines) has the runs that passed. This entry has the others.

## Sizing

A machine's link gave 90 to 340 MB/s. The storm is 50 GB, which enters the cluster once and is replicated twice, so
draining it in 60 s needs 2.5 GB/s of receiving links besides the live traffic. Three large servers cannot do that
here, whatever their CPU. We used 48 small ones, which stayed below a quarter of their cores.

That choice costs efficiency: 180,000 to 203,000 events per core-second, against over 300,000 on three nodes. Each
node coordinates a sixteenth of the robots, and divides each batch among more peers, so its batches are small.

## What broke

| Run | What happened | Cause | Outcome |
|---|---|---|---|
| Partitions among three servers | An incomplete answer, although two nodes were healthy | Bug 6 in [fault-testing.md](../decisions/fault-testing.md) | Fixed; the rerun was clean |
| Power loss on all three | Nothing was lost, but two citations had the wrong status | Bug 14 | Fixed |
| Twelve servers | Proofs took 350 to 800 ms instead of 19 | One round trip per step of a search ([query-speed.md](../decisions/query-speed.md)) | Fixed |
| 48 servers, steady | Three violations, two of them false incompleteness | See the bug table | Fixed; the rerun was clean |
| The full storm, three times, drained in 52.8, 56.1 and 37.6 s | Each audit failed on one refused export of the busiest zone | Over the query memory. Partly uploaded robots were read in full wherever they were, and that zone really held hundreds of robots | The first cause was fixed. The simulator's fallback, when no zone had 40 robots, was changed from the busiest zone to a uniform draw |
| The full storm | 289 `clock_anomaly` findings | The machines' clocks were 128 ms apart, beyond the stated bound | Void. The clocks were set before later runs |
| 150 servers | Three refused zone exports | The windows included every robot's start, and a robot that starts in a window was read in full | The rerun began its queries after 36 s |

## Wrong guesses

- We expected the control plane or the transparency log to break first. Neither showed in any profile; the queries did.
- We expected query latency to depend on the fan-out. It depends on the bundle's bytes and the links that they cross.
