# An old refusal switched off the wait for witnesses

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** A witness had once refused a rolled-back log, and had cosigned the restored one since. After a second rollback, while that
witness was down, the first scheduled pass deleted held payloads.

**Cause.** With an archive, any `witness_refusal` finding ended [the wait](retention-before-witness-answered.md), and findings are
permanent. The leader's evaluation of an erasure waited for nothing.

**Fix.** Only a refusal that the leader has received since its start counts, and only for that witness: the others must still cosign.
Ignoring the refusals from before the last restore was rejected, because a witness that is added later knows more than the refusing one. An
erasure's unattended evaluation makes the same checks as a scheduled pass.

**Cost.** A refusing witness that is switched off stops scheduled retention until it is removed. For seven days after a restore, an erasure
of a later upload needs its command again; reads withhold those payloads meanwhile.

**Test.** `retention_pauses_for_a_week_after_a_witness_has_shown_a_rollback`.
