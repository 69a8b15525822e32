# The reproduction scripts on release 0.4.1

**Checked by** a model, on an optimized build of 06095740, whose product is that of release 0.4.1. The C and Python libraries were debug builds. The load average was 20 to 135 on 32 cores.

Each of 390 scripts ran once, without its control. The scripts about slow nodes, which compare times, and two slow ones were left out. **Of those 390, 364 passed at once.** Ten more passed on 5a52fa20:
nine had started before the Python package was installed, and the set-up of one had failed, which is not traced.

| Scripts that failed | Cause |
|---|---|
| Ten, about K81, K86, K95 to K100 and K105 | Known issues of that release. Each passed once or twice on a later build with its fix |
| A hold keeps payloads from 11 days after its window | [A regression of release 0.4.1](../bugs/retention/waiting-hold-kept-a-later-extent.md), now fixed |
| A loss that is declared after its span was covered; a stopped ROS 2 node and a `KEEP_ALL` publisher | Limits of any design |
| Two publishers of a latched topic | The script's stub of the `cbb` package lacks the present names |
| Two that need release 0.1.0 or the C library of 0.3.0 | Those builds were missing, so these two are unchecked |

## What a later test found in the fixes of release 0.4.2

Two independent tests on real processes, by models, ran on f155db8c. No fix of these finds was attempted, and none has an expected-failure test yet.

| Issue | Cause, from reading the code | On 0.4.1 |
|---|---|---|
| K133 | `decide_erasure` marks an undecided robot as selected while a hold keeps its results, and the marker stays | Fails too |
| K134 | `list_excluded_robots` checks only pending entries, and ignores `pending_robots` | Passes |
| K135 | `was_selected` finds neither markers nor erased ranges of an earlier release | Passes |
| K136 | `Planner::has_room` stops counting a completed copy while its target's `free_bytes` is stale | Fails too; 0.4.0 passes |
| K137 | Every change of a robot has a precondition, and a node sends those one at a time, with two commits each, within one deadline | Passes |
| K138 | `ContactTable::update_contacts` drops a pending address only when the registered one changes, and `move_without_majority` retries without a deadline | Passes |
| K139 | Probably `start_erasure` draws new ids until one is committed | Fails too |

The fixes behind the four regressions were kept, because the bugs that they replace destroyed payloads, put a shard in one failure domain, or left moved nodes without a majority.
