# A zone, pose or retained value that a crash lost left the old one in force

**Found by.** Independent tests of the robot's libraries and of the agent, by models.

**Symptom.** After a kill or a power cut, a robot was covered and `elsewhere` at its later collision, and a replaced speed
limit was in force without a finding.

**Cause.** The evaluation carried state across an unclean restart. The disk is the same whether or not a change was lost, so
`loss.toml` could only help for answered requests.

**Fix.** The next boot records `cbb.recovery`, which ends poses and retained values like an overflow but adds no span. Until
an event names a zone, each segment ends with `cbb.unconfirmed_zone`, and the zone of the entries before it selects but does
not exclude. Clearing the zone was [tried and undone](input-lost-in-crash.md). A single marker at the boot would be missed
while it is in the backlog, in an unreachable archive or expired; at the end of a segment, the seal of each entry brings it
along. If the first event repeats the zone, no marker is needed, so the first anchor waits for that event or the first
heartbeat. Costs: one empty entry per segment meanwhile; a robot that never names its zone again stays `unlocated` unless it
has poses; robots of earlier releases record no markers.

**Test.** `state_is_unknown_after_a_crash_until_it_is_stated_again`, `state_from_before_an_unclean_restart_is_unknown`,
`marks_each_segment_from_a_power_cut_until_an_event_names_the_zone` and the vector `recoveries`.

An independent test of this fix, by a model, found three faults in it. A registered location excluded a robot whose zone was
unconfirmed (the vector `recoveries`). An event that was dated back to before the restart confirmed its zone
(`event_from_before_a_restart_confirms_no_zone`). And each urgent event closed its segment, which filled a spool at half its capacity;
it now gets a marker and a seal (`urgent_events_share_a_segment_while_the_zone_is_unconfirmed`).
