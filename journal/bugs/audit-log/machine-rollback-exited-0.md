# One machine's rollback left the audit log at status 0

**Found by.** A review of the fault model's limits, by a model.

**Symptom.** A node served a query while it was cut off, and its whole machine was then rolled back. `cbb audit` lacked the query and exited with status 0.
It listed the period as unverified, as it does after every crash.

**Cause.** [Attestations](../../decisions/audit-attestation.md) had replaced the peers' probes, and nothing compared a starting machine with them.

**Fix.** A node notes the end of each attestation beside its identity before it commits it. A starting node whose note is older than its last committed
attestation records a gap from that attestation to its start. The note is not in the data directory, because the file of single copies already decides
exactly what a lost or old disk has lost. A node deletes a note that it cannot replace.

**Cost.** One file sync at each start and each minute. A snapshot from after the last attestation, which is at most a minute before the node was cut off, still looks
like a crash. A node that can neither replace nor delete its note reports a rollback after a restart.

**Test.** `reports_a_machine_that_starts_from_before_its_last_attestation`.
