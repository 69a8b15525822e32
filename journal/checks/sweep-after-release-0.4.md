# The failures of the sweep of release 0.4.0, and a review of three excuses

**Not every seed passes, and three issues of [that sweep](sweep-of-release-0.4.md) stay open.** Seeds shift with each commit, so each number holds only for its build.
"Before" is f3a6b9d7, and "after" is that commit with the fixes below. No ordinary seed was run.

| Runs | Failures before | Failures after |
|---|---|---|
| Recovery seeds below 1,000 (250 runs) | 0 | 0 |
| Recovery seeds from 1,000 to about 9,300 (about 2,075 runs) | 3: 1023, 3187, 7183 | Not swept. 7183 is open |
| Extended seeds 0 to 119 | 1: 96 | Not swept |
| Forks, seeds 20,000 to 20,999 (250 runs), with the first fixes | 4 | Not swept. Two are open, and two pass on shifted schedules |
| Short, seeds 0 to 814, with the first fixes | 11 | 2: 245 and 739. Both pass with e5e1a4c9, on which the rest were not repeated |

The ordinary generator rarely combines a fork with retention, so two directed generators were used. They are not committed. "Forks" are recovery runs with more old images and passes.
"Short" runs last about 15 s under ordinary faults: each robot boots from an early image with a probability of 0.3 a step, the rule's age is 2 to 6 s, and an export follows most passes.

## Traced

The counts are of runs of the test's schedule with different seeds, without the fix. None fails with it.

| Issue | Broken rule | Shown without the fix |
|---|---|---|
| K62 | [Every listed event of a revoked key has its mark](../bugs/exports/leaf-remainder-lacked-revocation-marks.md) | 8 of 8 |
| K90 | [A replica that cannot read gives no verdict](../bugs/retention/hold-check-took-unread-entries-for-unexpired.md) | 5 of 12 |
| K66 | [A wait ends only after its loss is committed](../bugs/recovery/wait-ended-before-its-loss-was-committed.md) | 3 of 8 |
| K66 | [The missing entries of every branch have a span](../bugs/chains/holes-of-other-branches-had-no-span.md) | 3 of 6 |
| K61 | The same | Short seeds 138, 245, 575 and 676 (unreadable), and 475, 514 and 623 (deleted). All seven pass with the fix, in one binary that switched it by an environment variable |
| Seeds 1023, 3187 | [A returned node repeats its import](../bugs/recovery/repeated-declaration-left-an-import-pending.md) | Both seeds, and the test |
| Short seeds 21, 193, 594 | [A payload expires by its own block's receipt](../bugs/retention/later-block-postponed-an-expiry.md) | Only those seeds. The fix shifts their schedules, and its two tests were not run without it |

The seeds of K61 in the earlier sweep were not replayed, so it is an inference that they had these causes.

**Seed 1974 of aa3b9270 was an error of that commit's check.** It reported an event of a robot between two `backlog_pending` spans. A replay shows that the event was stored, and that all recent stored poses
were outside the zone. The check skipped the stored poses that were not acknowledged, and used an older one inside the zone. Its correction for seed 379 covers this.

## Open

| Issue | Seed | State |
|---|---|---|
| K64 | 31747, with only rollbacks, failed syncs and a witness | A forked robot, retention, a rollback and a restore. Sequences 2 to 401 stay outside every cosigned checkpoint. Inferred: the search for unlogged ranges compares sequences and not branches. No explicit schedule |
| K65 | None | Not seen in over 400 runs with a rollback and failed syncs |
| K67 | None | Not seen, and no schedule was aimed at it |
| K66 | Forks 20203 | `known_issue_loss_is_named_after_its_robot_returns_with_an_image_from_the_partition` |
| An import does not end | 7183 | `known_issue_import_of_a_history_ends_although_two_replicas_missed_that_history` |
| A wrong revocation mark | Forks 20303 | `known_issue_expired_copy_of_a_deleted_event_is_not_marked` |
| An expired payload is served | Short 168 | In a forked stream, `find_stored_branches` releases a hot copy without a receipt as another branch, before the log can identify it. Its originals are tombstones. The seed passes now, but only because its schedule has shifted. No explicit schedule |
| Routes disagree | Extended 96 | For a forked robot, a count is 17 and a search has 23 events, and a limited search is no prefix. Not traced |

## The excuses

No excuse was added. Uses were counted in about 250 runs with forks.

| Commit | Excuse | Does its argument hold? | Change |
|---|---|---|---|
| 7077e5a4 | A resent copy of an event can have a revocation mark | Only if a disaster can have lost the original's receipt. Each use was such a case | It needs an acknowledgement before a disaster, or a declared loss. A hand-off is excused only in a run with a disaster |
| e20fbbaa | A pass of a lost history excuses an expiry | Not for a pass after the disaster was known, or for a confirmed pass with an archive. Neither was used | Both are now failures |
| e20fbbaa | A hold can keep more than its window | Yes. Five runs used it, and the documentation states that rule | None |
| e20fbbaa | Deleted entries of a revoked key can be `not_sealed` | Only for events after the revocation. It was used once, for such an event | It needs such an event, or a run with a disaster |
| e2069ce4 | None: it changes three end-to-end tests | Yes. One disk of five cannot rule out later changes; a returned node that must send its records is a stricter test; and a superseded state must still be served or incomplete | None |
