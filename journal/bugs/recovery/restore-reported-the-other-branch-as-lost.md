# A restore reported the log's other branch as lost

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** After a rollback, the import of every disk and the restore that the witness requires, a permanent finding said that acknowledged events
may be lost. Every event was served.

**Cause.** The log resumes on the branch that was cosigned, whose trees are older than those of the rolled-back branch. Each shorter history of trees
counted as a loss.

**Fix.** A resumption on an earlier branch is a command of its own, which has the time of each shard's latest surviving tree in any branch. Only what
is later than that is reported.

**Test.** `restore_on_the_cosigned_branch_reports_no_loss_of_the_other_branch`.
