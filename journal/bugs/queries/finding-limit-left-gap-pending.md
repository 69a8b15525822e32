# Other robots' findings left a gap `backlog_pending`

**Found by** an independent test on real processes, by a model.

**Symptom.** With 200,000 findings in the cluster, a robot's second hole stayed `backlog_pending`, which tells a reader to wait for entries that do not exist.

**Cause.** From that total on, only the first finding of each robot and kind was recorded, and an answer derives `gap` and `recorder_loss` from findings alone. The outbox had the same rule from 16,384 pending findings on.

**Fix.** Those two kinds keep their limit of 1,024 for each robot. The effect of a released command cannot change, so the outbox proposes them with the import's command, which has no quota.

**Cost.** Robots with many holes can grow the table past 200,000 findings.

**Test.** `full_table_of_findings_still_records_each_gap`.
