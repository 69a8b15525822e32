# Retention ran before a witness could show a rollback

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** A cluster without an archive was rolled back to before a hold, while its witness was down. The first scheduled
pass deleted all 50 held payloads, and the witness's refusal came afterwards.

**Cause.** [The pause](../recovery/retention-after-witnessed-rollback.md) needed a refusal, so no answer counted as no rollback.

**Fix.** Without a shared archive, a node with witnesses runs no scheduled pass until a leader has had the threshold of
cosignatures, and at least one, since its start. `cbb status` says that retention fails, the log says why, and `cbb retention apply` does not wait.
A witness that had missed everything since the snapshot can still cosign; requiring all would let one dead witness stop retention.

**Cost.** After a restart during an outage of the witnesses, data expires only when that outage ends.

**Test.** `scheduled_retention_without_an_archive_waits_for_a_witness_after_a_restart`.
