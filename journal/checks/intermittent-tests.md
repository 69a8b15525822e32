# Repeated runs of the tests

Each run shared 32 cores with nine other builds and test runs, at a load average of 30 to 225. "In memory" means that `TMPDIR` was a tmpfs.
A fast machine has races of its own, and that setting showed two that no load did.

## The Rust tests

| Run | Tests | At once | Failures |
|---|---|---|---|
| 1 | 1,659, without the simulation and the model | 10 | 9. Two tests cleared the faults of nodes without a fault file. Two had closed a window that the stricter wait did not accept. Five read newer vectors than their executables knew, because the checkout had moved |
| 2 | 1,722, without the model | 10 | 1. `lost_object_costs_only_its_own_events` had relied on `close_window` accepting `replicas_unavailable`, as in run 1 |
| 3 | The first 370 end-to-end tests, in memory | 6 | 3. Two read newer fixtures than their executable knew. `outage_is_reported_and_stops_neither_restarts_nor_recording` exported a bundle with an unlogged range. Inferred: it reached the robot's later runs. The test now waits until those are logged |
| 4 | The last 344 end-to-end tests, in memory | 8 | None |
| 5 | The 9 tests of the model, on 4 cores | 1 | None |
| 6 | The 66 tests of storage and of the transparency log | 6 | None |
| 7 | The first 414 of 1,735, in memory; then it was stopped | 10 | 3. The journal's index lacked files, and the two simulation tests below failed |

Two simulation tests failed after unrelated changes: `replica_with_a_slow_disk_gets_no_part` and `only_a_distant_client_opens_connections_beside_the_plan_of_a_large_answer`.
Both need an answer in parts, which takes over 20,000 streamed entries, and their burst had 27,000 events. Bursts of up to 1.6 s failed both, and those from 1.8 s passed both.
They now have their own burst of 2.25 s, and the same assertions. Which change left more entries outside the streams was not traced.

## Tests that had failed before

Each of these ran 12 times, four at once on two cores, without a failure.

| Test | State |
|---|---|
| `search_on_a_terminal_fails_over_from_an_isolated_node` | A [bug of the product](../bugs/recovery/ready-before-confirmation.md), fixed |
| `rolling_addition_of_an_unreachable_archive_keeps_enrolments_and_a_confirmed_registry` | [Fixed earlier](../decisions/ci-time.md) |
| `stays_covered_across_clean_reboots_a_killed_node_and_a_paused_node` | Its wait no longer ends on an answer that lacks replicas |
| `refuses_only_what_exceeds_memory_and_spill_files_together` | Its records have a fixed size |
| `earlier_window_is_exported_in_a_witness_outage_after_a_relay_starts_on_a_long_uptime` | Not reproduced, and its cause is unknown. It uses the stricter `close_window` |

The test of the log's queue passed 100 runs.

## A run of CI beside other builds

Five of 1,795 Rust tests failed. Two were the simulation tests above, and one found files that the journal's index lacked.

| Test | Cause |
|---|---|
| `records_who_queried_and_exported_also_without_a_raft_majority` | The log had `token.create` twice. Inferred: the client had also sent it to a second node, which is documented. The test now allows one entry for each action and node |
| `import_withholds_and_then_expires_what_an_unknown_hold_does_not_cover` | A hold that only waited for a robot had ended the deferral of another history's expiries for good. That was a regression of the product, and is fixed |

## Later runs

Each ran beside a full build. The one failure among the 1,841 Rust tests was deterministic: [the quiet robot beside a flood of urgent events](weakened-checks.md#the-quiet-robot-beside-a-flood-of-urgent-events).

| Run | Result |
|---|---|
| The Rust tests, 32 at once | That failure. The run was stopped after 1,086 tests, and a second one passed 1,084 tests with the remaining ones among them |
| CI | That failure, and the upgrade check. Its capture also asked two offline robots, for which `cbb capture` had begun to exit 3. It now names the live robots |
