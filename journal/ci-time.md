# The time of CI

## Problem

`.ci/run` took 21 to 25 minutes on 32 cores, most of which were idle.

## Measurement

Each of the 520 end-to-end tests ran once in a process of its own, 20 at a time, with its wall time and the CPU time of all its descendants.

| | Sum | Longest |
|---|---|---|
| Wall time | 5,250 s | 78 s |
| CPU time | 2,350 s | 79 s |

So a test uses 0.45 cores, and the limit of eight clusters alone made the suite take 11 minutes. `cargo test` also ran the test binaries one after the other, and
one test of the simulation took over 4 minutes on one core. We had suspected fixed sleeps. The Rust tests had 17, of which most create the delay under test, and none was long.

## Changes

| Change | Effect |
|---|---|
| cargo-nextest runs one test for each core across all binaries, the longest groups first. The harness's limit is gone | The Rust tests no longer wait for each other |
| The simulation runs the seeds of one test on several threads | Its longest test no longer ends the run |
| The Python and browser tests run one for every four cores, and each process reserves a ROS domain | 54 s and 50 s |
| The wheel builds in its own directory | It had other features than the workspace, and held Cargo's lock while it rebuilt the dependencies |
| Lints and the wheel build at a low priority | The tests' build, which is the critical path, goes first |

No test was dropped or moved into the simulation. On a fresh clone of 109e3893, one run of `.ci/run` took 7 min 43 s on 32 cores, of which the 1,353 Rust tests took 242 s.

## Unstable tests

- `new_rule_is_checked_and_deletes_nothing_by_itself_for_a_week` failed two runs in six. Its jump of the nodes' clocks is a clock anomaly, so the bundle extends over the robot's latest
  runs, which were not logged yet. It now waits for the log.
- `unreadable_checkpoint_hides_no_cosignature_of_an_absent_witness` failed 10 runs of 14 on a bug of the product (`rewritten-history-logged-again.md`), and one of 20 because it
  killed a witness between its cosignature and its reading.
- `witness_refuses_and_reports_a_cluster_that_was_rolled_back` enrolled a robot after the rollback, and raced with the gap that refuses enrolments.
- `abandoned_import_of_lost_replicas_becomes_a_finding` failed once, because `cbb status` did not yet report the import. We suspected a follower that lagged, and let the test wait, which then timed out.
  It was a bug of the product (`import.md`), and the test no longer waits for the report.

**Open: an unconfirmed registry after a rolling restart.** `rolling_addition_of_an_unreachable_archive_keeps_enrolments_and_a_confirmed_registry` timed out in one of three runs of CI, and in 1 of 24 runs alone.
In CI all three nodes had restarted. The likely cause is read in the code, and not confirmed: `track_continuity` sets `has_run_since_check` in the background, and sleeps after a failed confirmation.
A query on that node can confirm the registry sooner. If the leader stops in between, no majority has the flag, and the next era waits for the archive. Every confirmation of a checked era should set the flag.
