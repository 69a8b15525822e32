# The simulation sweep of release 0.4.1

**Seeds 0 to 9,999 and extended seeds 0 to 999 do not all pass, and fewer than a quarter of them were run.** On a loaded machine, a recovery seed took 3.9 core-seconds, an ordinary one 3.7 and an
extended one 11.2, so the whole range needs about 13.5 core-hours. Seeds shift with each commit, so each number holds only for its build.

| Commit | Seeds | Runs | Failures |
|---|---|---|---|
| 06095740, whose product is that of release 0.4.1 | Recovery seeds 3 to 3,791 | 948 | 8: 723, 739, 755, 759, 1671, 2191, 3275, 3711 |
| | Ordinary seeds 0 to 1,262 | 948 | 0 |
| | Extended seeds 0 to 474 | 475 | 6: 26, 30, 54, 163, 225, 322 |
| d6a622d1 with the changes of 19c44070 and 42a90da6, as a test build | Recovery seeds 3 to 1,027 | 257 | 1: 899 |
| | Extended seeds 0 to 63 | 64 | 1: 11 |

Two directed generators were used too, and are not committed. "Routes" runs fork about half of the robots, and then compare all routes on 28 questions. Two of 123 failed on 06095740, and four of 143 with the first
fix of the anchors. "Forks" are recovery runs with a witness and more old images and retention. One of 156 failed on 06095740, with the symptom of K118.

## Traced

| Seeds | Broken rule | Evidence |
|---|---|---|
| 723, 2191 (K64) | [Every stored branch is logged](../bugs/transparency/branch-counted-as-logged.md) | Both pass with the fix, in a build whose other fixes were switched off. An explicit schedule fails without it |
| 739, 755, 759, 1671, 3275, 3711 | None. [The simulated operator did not retire a revoked robot](../bugs/testing/simulated-operator-retired-no-revoked-robot.md) | All pass with that step, in the same build. No check was changed |
| Extended 26, 30, 54 | [Every route reads the anchors that date an entry](../bugs/retention/kept-entries-lacked-their-next-anchors.md) | In each, only the query lacked the next anchors. An explicit schedule fails without the fix |
| Extended 322, routes 7 and 176 (K117) | [The same, on its own branch](../bugs/time-and-order/branch-lacked-its-own-anchors.md) | Two explicit schedules fail without the fix. In 322, one entry of a fork had two intervals |
| Extended 225 | [A tombstone has only its own anchors](../bugs/retention/tombstone-had-the-anchor-of-another-branch.md) | The seed fails without the fix and passes with it. No explicit schedule shows it |
| None (K123) | [A replica with a hole adds no entries to a plan](../bugs/exports/new-replica-added-unlogged-entries.md) | An explicit schedule fails without the fix |

## Open

| Issue | Seed | State |
|---|---|---|
| An export calls deleted entries `not_sealed` | 899 of the later build | The export waited 7.4 s beside a partition, while a pass with an age of 2 s deleted its window. The robot is incomplete for the whole window, without an `expired` span. Not traced, so a fix of this release can be its cause. It passes on 06095740, where that pass fails |
| K117 | None | A search of an area takes poses from the other branch: `known_issue_search_of_an_area_locates_an_event_by_the_poses_of_its_own_branch` |
| Routes differ in `selected` or `unlocated` | Routes 29, 135, 144, 190 | Each robot has a fork. In 29, the entries before the fork had no anchor, so receipts dated them. The others are not traced. No explicit schedule |
| Nodes differ in an `expired` span | Extended 163 | The robot has a fork. Only one node had read a tombstone with an undated receipt. It passes on a later build, but no fix was aimed at it. No explicit schedule |
| No majority after the recovery | Extended 11 of the later build | 24e6754e describes this symptom, and the seed passes on a build from after it. Not traced |
| K65, K67 | None | Not seen in the 1,205 recovery runs, and no schedule was aimed at them |
| K66 | None | Not attempted. The surviving replica and the robot have the same state as after a power loss at the time of the image. A fix would keep every robot that has restarted waiting for an import |
