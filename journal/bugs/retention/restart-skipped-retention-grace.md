# A restart applied a rule during its grace period

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** Without an archive, a hold kept an incident through a pass. The rule was extended, the hold released, and the rule shortened by
mistake. A restart then deleted the incident, while `cbb retention list` said that nothing would be deleted for 7 days.

**Cause.** Since 27bae52e, each start repeats the latest cutoffs that any replica has applied. It used the present holds, and the
cutoffs never fell, so it deleted more than the pass that it repeated.

**Fix.** A longer rule lowers the applied cutoff. The repeated pass also keeps the holds that were released after the original.

**Cost.** None. The next daily pass deletes what a released hold has kept.

**Tests.** `restart_applies_no_rule_in_its_grace_period_to_a_released_hold`,
`restart_does_not_repeat_a_pass_whose_rule_was_extended_and_shortened_again` and
`longer_rule_lowers_the_applied_cutoff_and_a_shorter_one_does_not_raise_it`.
