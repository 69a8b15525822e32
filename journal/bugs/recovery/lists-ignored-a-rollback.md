# Lists omitted lost rows without a warning

**Found by.** A design review by a model, and then a test on real processes.

**Symptom.** After a rollback, `cbb robot list`, `cbb hold list` and `cbb token list` lacked the rows of the lost period and printed no warning, both
in the open gap and while the archive was unread. A query at the same time had an unconfirmed registry.

**Cause.** Lists confirmed only the Raft version. Queries also required a checked era, no open gap and no incomplete restore.

**Fix.** `Control::confirm_history` decides that for both. `cbb audit` reports an unchecked era too. The rules that combine gaps, restorations and
refusals are now in one module of the control state.

**Cost.** A list waits up to 5 s after an election for the check of the era, and in an open gap its client asks a second node. A query in an open gap
now confirms its version, so that a lagging node learns that the gap has closed.

**Test.** `lists_and_the_audit_log_warn_from_a_rollback_until_its_gap_is_closed`.
