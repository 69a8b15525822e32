# With an archive, retention did not wait for a witness

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** A snapshot and a hold fell into an outage of the archive. After a rollback, with the witness down, a scheduled pass deleted all 50 held payloads.

**Cause.** [The wait](../retention/retention-before-witness-answered.md) took a shared archive as sufficient evidence against a rollback.

**Fix.** It applies with an archive too, so after a restart in an outage of the witnesses, data expires only when that ends. The exception is a cluster whose log a witness has refused: that witness never cosigns again, and retention must resume after its pause.

**Test.** `scheduled_retention_with_an_archive_waits_for_a_witness_after_a_restart`.
