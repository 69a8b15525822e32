# The stream named one gap in every batch

**Found by.** A design review by a model, and then a test on real processes.

**Symptom.** After a restore without a loss and a later rollback, every batch of a cursor had the same `restored` gap, and `cbb tail` exited with status 3.

**Cause.** The cursor stored the number of listed gaps, and compared it with ids. A restore without a loss uses an id and is not listed.

**Fix.** The cursor stores the last id. A cursor of an earlier release names the gap once more.

**Test.** `stream_names_a_gap_once_after_a_restore_without_a_loss`.
