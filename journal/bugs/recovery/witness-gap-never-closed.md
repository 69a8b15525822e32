# No import closed a gap that a witness had opened

**Found by.** Reading [an earlier fix](late-witness-reopened-a-gap.md), by a model.

**Symptom.** If a witness was the first to reveal a rollback, the gap stayed open after the import of every disk. Once it was accepted, its period had an
unconfirmed registry for ever. After a closed gap, a refusal also paused retention for seven days.

**Cause.** A refusal has no position, so its gap presumed a loss that nothing ended. Retention read the refusal and not its gap.

**Fix.** A refusal names the size of the witness's checkpoint. If a merged history has a log of that size, which the witnesses have cosigned later than the
cluster's own, the next refusal ends the presumed loss, and a first one opens no gap. Retention asks the control state for its last loss, which a closed gap is not.

**Test.** `import_closes_a_gap_that_only_a_witness_has_shown`.
