# Baseline

Commit `ca947bb`, tagged `baseline`, is the version against which later ones are measured.
[The measurements](measurements-before-0.1.0.md#ingest) has the commands and the comparisons.

## Figures

Three nodes and the simulator shared one 32-core AMD EPYC virtual machine and one disk, in three settings:

- **A**: a shared, loaded machine.
- **B**: a release build on a busy host without AVX-512, whose disk slowed to about 0.3 GB/s after 13 GB.
- **C**: a `fast` build on a host with other load and without AVX-512.

Parentheses give the range of three runs around their median.

| Setting | Scenario and scale | Events per core-second | Live p99 | A node's resident memory | Audit |
|---|---|---|---|---|---|
| A | Peak, 0.1 | 178,000 | | 4.3 GB | Passed, 42.5 million events |
| B | Peak, 0.1 | 187,000 (175,000 to 246,000) | 1.6 s (1.5 to 1.9) | 4.3 GB | Skipped |
| C | Peak, 0.05 | 260,000 (201,000 to 265,000) | 150 ms (137 to 152) | 2.85 GB | Passed three times, 20 million events each |
| A | Steady, 0.1 | 62,000 | | | Passed |
| B | Steady, 1, for 10 s | 39,000 and 66,000; a third run did not finish | 13 and 25 s | | Skipped |
| C | Steady, 1, for 30 s | 68,000 | 11 s | 4.0 GB | Failed |

The storm drained in 28 s (28 to 29) in B, and in 12.7 s (12.4 to 13.5) in C. C's peak runs qualify; B's do not.

## It does not sustain the full steady load

Offered 900,000 events/s, it saved about half in B, and 742,000 events/s on 11.0 cores in C. In C one of the
audit's exports failed, and the audit found 31,022,635 of 31,625,413 acknowledged events. The difference is the size
of one audit window, which suggests that this export accounts for it; its error message was not kept.

The largest steady scale with a clean audit is 0.1. No scale between 0.1 and 1 was run.

## Bottleneck

Its CPU cost is per wake-up and per batch ([ingest speed](../decisions/ingest-speed.md)). In a profile of the storm, verification was
23% of the nodes' CPU, the async workers 47%, and zeroing fresh pages 10 to 16%. A batch costs about a millisecond
across three nodes, and its backlog batches held about three segments. mimalloc's pages for 140 threads explain the memory.

What limits its steady throughput was not isolated. In C, the nodes and the simulator used 22 of 32 cores, and `dcc5204`
also fell behind, with less CPU per event. That suggests the one disk that takes all three copies, whose sustained rate
was not measured there.
