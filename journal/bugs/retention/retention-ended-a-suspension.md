# Retention ended a suspension

**Found by** a [check of the documentation](../../checks/erasure-suspension-cases.md) on real processes (K108).

**Symptom.** A robot that had shut down after its suspension was `not_sealed` once retention had deleted the start of that run.

**Cause.** Only the start of the last boot shows that no boot has followed the suspension.

**Fix.** Retention keeps the header of that entry and its anchors, if the robot has been suspended.

**Cost.** A few more headers for each such chain. A start that was deleted before the suspension does not return, so that robot is still `not_sealed`.
Keeping the start of every unexpired run was tried. It kept the first leaves of each running robot beyond their rule, which two tests of retention refused.

**Test.** `robot_stays_suspended_when_retention_deletes_its_last_run`.
