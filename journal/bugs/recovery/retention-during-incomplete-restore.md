# `retention apply` ran before every disk had returned its holds

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** During an incomplete restore, the command deleted what a hold on the awaited disk kept.

**Cause.** Only scheduled passes were paused.

**Fix.** No expiry is logged while the restore is incomplete, and nothing is deleted without that.

**Test.** `retention_deletes_nothing_until_every_disk_has_returned_its_holds`.
