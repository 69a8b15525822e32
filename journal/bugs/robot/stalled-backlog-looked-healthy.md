# A robot whose backlog was stalled looked healthy

**Found by** a review of the [rule for stalled robots](../../decisions/stalled-robots.md).

**Symptom.** `cbb status` had no problem for a robot whose heartbeats arrived while its larger segments did not. It listed an idle agent of 0.3.1 or earlier whose heartbeat interval exceeded two minutes.

**Cause.** Any saved segment counted as progress, and an agent that reports no interval was expected to save every two minutes.

**Fix.** A robot is also stalled if it has had credit for its backlog for two minutes, and no replica has received any. An agent without reports is stalled only if it has declared unsaved entries since its last save.

**Cost.** One uncontended lock for each backlog segment.

**Test.** `robot_with_heartbeats_is_stalled_if_it_sends_no_backlog_despite_its_credit` and `idle_agent_without_reports_is_stalled_only_if_it_declares_unsaved_entries`.
