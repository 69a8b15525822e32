# A window before the robots' first start read the whole site

**Found by.** A test of slow machines, by a model.

**Symptom.** The export of a zone had 6 to 13 times the bytes per event if its window began over 5 s before the robots' enrolment and first start.

**Cause.** A presence record counted the lead of the first zone from the enrolment only if boot 1 *certainly* followed the enrolment. A full read does so unless boot 1 certainly preceded it.
So a robot that started within the uncertainty of its clock after its enrolment was read in full, and then called `elsewhere`.

**Fix.** Version 6 of the bundle uses the rule of the full read. See [the decision](../../decisions/presence-at-first-start.md#a-start-at-the-enrolment).

**Cost.** Investigators need new clients and verifiers.

**Tests.** `robot_that_starts_at_its_enrolment_is_elsewhere_without_its_events_in_a_much_earlier_window`, `record_of_a_start_close_to_the_enrolment_gives_the_location_of_a_full_read`,
and the vectors `first-start-at-enrolment` and `first-start-before-enrolment`.
