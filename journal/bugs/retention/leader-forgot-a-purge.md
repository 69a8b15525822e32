# A leader's crash forgot the purge of an erasure

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** Payloads that the leader had erased after the end of a hold were in the data files of all nodes 115 s later, with a healthy status.

**Cause.** The request for the purge was only in the leader's memory, and the next leader found no new change.

**Fix.** The request is committed with the erased ranges, and a purge that has succeeded commits its completion.

**Cost.** One further control command for each purge.

**Test.** `next_leader_purges_what_its_predecessor_has_erased`.
