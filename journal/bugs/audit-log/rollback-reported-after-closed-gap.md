# The audit log reported a rollback for ever

**Found by.** A design review by a model, and then a test on real processes.

**Symptom.** After the imports had closed the gap of a cluster with a witness, `cbb audit` exited with status 3 for every range that started before
the witness's refusal.

**Cause.** The listing still read refusals as it had before gaps existed.

**Fix.** It reports a refusal only until the lineage has judged it. The period of a restore is still reported, because audit entries
leave no position that could show their loss.

**Test.** `witness_that_refuses_the_log_after_a_gap_is_closed_opens_no_other_and_leaves_no_warning`.
