# Checks that were weakened after failing runs

**Found by** an independent review of the history up to b6ae856, by a model.

| Check | It now requires |
|---|---|
| Promise check: scoped `explain` | Status 0 for an event that was acknowledged |
| Promise check: an unconfirmed registry | An outage, in all three checkers |
| Promise check: an interrupted response | A node fault during the first call, which is recorded |
| Promise check: a refused `--redact-type` | That no acknowledged event of the result has that type |
| Promise check in CI | `--key-rotation` |
| Simulator's audit: `unchecked` | `fork_absence_confirmed: false` outside the context, and a target that is not listed |
| Simulator's final audit | That no export is too large. It divided such a selection silently |
| Simulator's queries | The draw of a zone by popularity, and queries from the start of `large-fleet.toml` |
| Deterministic simulation: a missing pose | Selection if the last stored pose is in the area |
| `log_stays_one_witnessed_tree_while_leaders_die_and_lose_their_disks` | No `late_*` label unless 60 s have passed |
| `ticket_serves_only_its_user_until_the_token_is_revoked_and_is_audited_once` | Exactly one entry for each answered attempt, at most one for a refused one, and no other. A proxy numbers the attempts |
| `object_of_a_killed_pass_is_deleted_after_a_day_and_a_committed_one_is_kept` | That exactly the orphans are deleted |
| `confirms_no_retained_value_whose_successor_was_answered_and_lost_in_a_crash` | The `cbb.overflow` entry that `loss.toml` causes. Any unclean restart gives the finding |
| `copy_of_a_destroyed_block_is_served_with_any_boundaries` | The request to send again in exactly two cases, and no other error |
| `replicas_keep_their_copies_until_an_upload_is_read_back` | That only numbered markers are in `progress/`. The leader writes those apart from any pass |
| `known_issue_node_serves_expired_payloads_until_it_repeats_the_pass` | That the payload is served. Any wrong reason counted as the known issue |
| `node_that_was_declared_lost_returns_the_events_of_*` | A query and an export of one window with both ids of the robot |

The simulator also printed `LostEvent` for the events of its own refused queries. That is now `FailedQuery`, and still fails the run.

Queries during the cut of a warehouse are audited again with `allow_unwitnessed`. On one loaded machine, with 100 robots and the three central
nodes paused for 60 s, all 50 exports and the final audit passed; the slowest took 6.6 s. Without that setting the run had 30 violations.

Bug 32 of [fault testing](../decisions/fault-testing.md) has the test `robot_is_covered_if_the_replica_that_is_read_has_later_receipts_than_the_one_that_is_searched`.
Without the fix it gives `backlog_pending`, which confirms the inferred cause.

`large-fleet.toml` has not been run again at its full size.

## The quiet robot beside a flood of urgent events

`quiet_robots_do_not_wait_behind_a_flood_of_urgent_events` required 2 s in seed 0. After changes that did not touch the queues, that seed gave 2,277 ms. Seeds 0 to 15 then showed that the product
missed the limit in three: 2,277, 4,094 and 2,011 ms.

For a while, the test required the limit of that robot only in most of seven seeds. The cause is [fixed](../bugs/replication/heartbeats-spent-a-quiet-robots-credit.md), and both quiet robots
must now meet the original limit in each of seeds 0 to 7.
