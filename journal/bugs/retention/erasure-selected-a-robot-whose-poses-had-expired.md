# An erasure selected a robot whose poses had expired

**Found by** a reading of the code, and then a test on real processes.

**Symptom.** An erasure of an area spared a robot that was `elsewhere`. Retention deleted that robot's last pose before the window, its agent restarted, and the leader destroyed its payloads of the window.

**Cause.** Each evaluation erased the present results of the query. A query selects every robot that its record does not show outside, so destroyed entries add robots.

**Fix.** An evaluation marks the robots that the area selects. The leader selects an unmarked robot with deleted or lost entries only for a [new reason](../../decisions/erasure.md#locations-that-are-destroyed-later).

**Cost.** One entry of the expiry set for each selected robot and erasure of an area. An erasure of release 0.4.1 has no markers, so a robot counts as selected there only if some of its payloads are erased.

**Test.** `later_evaluation_selects_the_same_robots_after_retention_has_deleted_a_pose`.
