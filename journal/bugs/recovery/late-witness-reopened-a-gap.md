# A late witness opened a second gap for one rollback

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** The archive showed a rollback while the witness was down, and the imports closed the gap. The witness then refused the log, which opened
a second gap that no import closed.

**Cause.** A refusal counts if a majority has started since the last gap. The archive opens its gap before the check of the era records that start.

**Fix.** A node dismisses a refusal if a gap was detected after the state from which the majority started. The effect of a released command cannot
change, so that is a new command. A refusal also waits for the check of the era, so that it does not precede the archive's positions.

**Test.** `witness_that_refuses_the_log_after_a_gap_is_closed_opens_no_other_and_leaves_no_warning`.
