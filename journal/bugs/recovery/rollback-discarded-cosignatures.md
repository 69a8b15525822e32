# A restore after a rollback discarded the archived cosignatures

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** Events that were witnessed within seconds and archived were labelled `late_witness` after a rollback and a restore.

**Cause.** The rolled-back nodes had continued the log, so its rounds had two branches. The restore took the most recent one,
which the witness had refused, and logged the incident again.

**Fix.** The restore takes the most recent rounds that have the most recently cosigned one. Findings are logged again whenever
those rounds lack the restored state's last.

**Test.** `restore_after_a_rollback_continues_the_log_that_was_cosigned`.

**Cost.** What was logged only after the rollback is logged again, and loses any RFC 3161 timestamp. It had no cosignature.

**Left as it is.** After a total loss, a run from the archive can end in entries that were logged only after the restore, and is then
labelled `late_witness` although its part in the window was witnessed in time. The label is true of the run: the receipts of those
entries bound the times of the earlier ones, and no witness saw them in time.
