# Retention continued after a witness had shown a rollback

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** Without an archive, a rollback lost a hold. The cluster recorded `witness_refusal`, and its next scheduled pass deleted
the payloads that the hold had kept.

**Cause.** Only a restore and the archive's evidence of a rollback stopped retention.

**Fix.** The latest `witness_refusal` starts the same pause of seven days as a restore. A pause until the next restore was rejected:
findings are permanent, so a cluster that replaces its witness instead would never delete again.

The first version read only the node's control state. Its test failed when the nodes were killed 110 ms after the refusal, before the
finding was committed. A scheduled pass now checks again after it has confirmed the state, and also reads the outboxes.

**Cost.** The disks need room for seven more days. A rollback that no archive or reachable witness shows cannot pause anything.

**Test.** `retention_pauses_for_a_week_after_a_witness_has_shown_a_rollback`.
