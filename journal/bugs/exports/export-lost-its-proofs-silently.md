# An export lost its log proofs without a warning

**Found by.** A test of slow machines, by a model.

**Symptom.** In a cluster without witnesses, `cbb export --require-complete` exited 0 beside one slow node, and the bundle had no log proof.

**Cause.** Reads of the log had no hedge, which release 0.4.0 added. But `request_proofs` still turned any error, or a wait of 5 s, into empty proofs,
and only a cluster with witnesses checked for missing ones.

**Fix.** The attempt keeps the cause. The response is degraded, so the client asks another node, and has the warning `log_proofs_unavailable`, whose severity is `incomplete`.
A node that is cut off adds no such warning, because its answer already has `registry_unconfirmed`.

**Cost.** Such an export is planned up to three times. The warning also appears if a later request of the same attempt has returned all proofs.

**Test.** `export_warns_if_the_log_does_not_supply_its_proofs`.
