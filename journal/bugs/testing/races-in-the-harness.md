# The harness returned before its faults and waits had taken effect

**Found by.** CI, which refused three of four submissions, and a review of the failed tests by a model.

| Cause | Fix |
|---|---|
| A node polls its fault file every 20 ms, and `set_faults` returned at once | The node writes the faults that it has applied to a second file, and `set_faults` waits for that |
| After `SIGSTOP`, a process runs on until the signalled thread gets a processor | `pause_node` waits until a thread has stopped |
| Five waits for a sealed window took an answer with `replicas_unavailable` for sealed | They share `is_sealed`, which refuses that reason too |
| Python released an ephemeral port before its use | It reserves a block outside the ephemeral range, as Rust does |
| Clippy, the wheel, three earlier releases and seven checks ran beside 32 Rust tests | The builds, the Rust tests and the checks run one after the other |
| A simulation test started up to 19 threads, and the model 8, with 2 reserved | The simulation starts 4 and reserves 4. The model reserves 8 |
| The log's test read a counter that the writing thread resets when it takes its first lines | The thread blocks on a first line before the test fills the queue. The counts are now exact |
| The browser test expected a clock error of "−1.7 s", the middle of bounds whose width is an anchor's round trip | It requires that the bounds of every event contain −1.7 s, and that the page shows those bounds |

**Cost.** Each injected fault takes up to 20 ms longer, and the stages of CI no longer overlap.

**Test.** `acknowledges_faults_once_they_are_in_force`, and `scripts/stress`.
