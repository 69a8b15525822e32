# Changing one rule postponed the others

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** A rule for `lidar` had deleted nothing after 20 days, because the rule for `camera` was changed every 6 days.

**Cause.** All changes shared one grace period, and each extended it.

**Fix.** Each change has its own period, with the rules that it replaced. Periods that end in the same hour are merged, so
there are at most 169. A change also shortens a period that a fast clock had put far in the future. A node that replays older
changes from its log can have finer periods than one that reads a snapshot; both wait the full 7 days.

**Test.** `later_changes_of_another_rule_postpone_nothing`, `released_encoding_of_a_grace_period_is_read`.

**Cost.** The encoding of the control state gains a variant, which b6ae856 cannot read.
