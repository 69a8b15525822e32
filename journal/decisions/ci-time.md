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

With the upgrade check and the check of the examples, CI then took 834 s, of which the tests' build took 6.5 minutes. The side builds now have the lowest priority. And the check of the examples, which needs no setup, took Cargo's lock
first and built only the binary, so that the tests compiled afterwards: on a loaded machine they started about 9 minutes after that check had ended. The first check now builds both, and in the next run the two builds ended together.
No run on an idle machine has measured these two changes.

## Unstable tests

- `new_rule_is_checked_and_deletes_nothing_by_itself_for_a_week` failed two runs in six. Its jump of the nodes' clocks is a clock anomaly, so the bundle extends over the robot's latest
  runs, which were not logged yet. It now waits for the log.
- `unreadable_checkpoint_hides_no_cosignature_of_an_absent_witness` failed 10 runs of 14 on a bug of the product ([rewritten-history-logged-again.md](../bugs/transparency/rewritten-history-logged-again.md)), and one of 20 because it
  killed a witness between its cosignature and its reading.
- `witness_refuses_and_reports_a_cluster_that_was_rolled_back` enrolled a robot after the rollback, and raced with the gap that refuses enrolments.
- `abandoned_import_of_lost_replicas_becomes_a_finding` failed once, because `cbb status` did not yet report the import. We suspected a follower that lagged, and let the test wait, which then timed out.
  It was a bug of the product ([import.md](import.md)), and the test no longer waits for the report.
- `stays_covered_across_clean_reboots_a_killed_node_and_a_paused_node` failed 4 runs of 120 on a bug of the product ([key-rotated-during-an-election.md](../bugs/queries/key-rotated-during-an-election.md)), and none of 100 after its fix.
- `restored_case_keeps_its_bundle_although_the_cluster_has_lost_the_events` timed out in one of three runs under load, and did not print the case. It took any change of the mirror's last file as proof that the mirror had a note.
  The temporary file of a write and a second save of the bundle are such changes, so the test could destroy the nodes too early. That cause is inferred: we found no order of the restore's commands that leaves the case unrecovered.
  The test now waits for a manifest that is large enough to hold the note, and prints each state of the case.
- `every_node_exports_a_witnessed_hot_window_during_an_outage` failed once at a load average near 300. Its archive pass must end between two shard trees, which are 2 s apart, and it has 20 attempts.
  At a load average of about 60, 16 runs needed 2 to 6 attempts, so the test is unchanged.
- In the same run, SeaweedFS once had no bucket after 180 s. Twelve starts with random pauses of the process did not reproduce that. The tests now accept a bucket that a failed request has created, and print the store's log when they fail.

Five more end-to-end tests failed in one run at a load average of 100 to 200. No failure was reproduced, although the first two tests ran 16 more times, so each cause is read from its log and the code.

| Test | Cause | Change |
|---|---|---|
| `rolled_back_cluster_acknowledges_events_that_an_import_serves_after_the_return` | One short run of the agent need not bring the robot a position of the rolled-back history, and then nothing reveals the return | It runs the agent until its `position` has changed |
| `retired_robot_is_named_after_the_expiry_of_its_shorter_branch` | After the second jump of the clocks, the scheduled pass can delete the entries before `retention apply`, which then counts none | It asserts that the event is gone and its span `expired` |
| `webhook_receives_every_finding_despite_errors_and_a_new_leader` | A killed node releases its lock before its ports, and the harness sees the exit only of its own children. A process with another temporary directory can also have taken the port | The harness restarts the node, also in a test of triggers |
| `findings_and_audit_entries_belong_to_the_site_of_their_time` | Only the target site had a fourth `robot.move`, as after a repeated request | It counts consecutive equal entries once |
| `exports_a_chain_with_thousands_of_holes` | While the nodes logged 6,000 runs, none answered a health check for 5 s. They use about 85 s of CPU for that, two thirds of it on the threads that serve requests and half in searches of a B-tree | None. It is the known issue K32 |

**An unconfirmed registry after a rolling restart.** `rolling_addition_of_an_unreachable_archive_keeps_enrolments_and_a_confirmed_registry` timed out in one of three runs of CI, and in 1 of 24 runs alone.
In CI all three nodes had restarted. `track_continuity` set `has_run_since_check` in the background, and slept after a failed confirmation.
A query on that node could confirm the registry sooner. If the leader stopped in between, no majority had the flag, and the next era waited for the archive. Now every confirmation of a checked era sets the flag
before it returns. `era_inherits_the_check_if_the_leader_restarts_right_after_a_restarted_voter_has_confirmed` reproduces the race in virtual time.
