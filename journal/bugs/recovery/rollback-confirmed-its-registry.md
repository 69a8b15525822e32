# A rolled-back cluster confirmed its registry before it had read the archive

**Found by.** Reading [an earlier fix](rollback-without-a-leader.md), by a model.

**Symptom.** While the archive was unreachable, an answer omitted a robot that the rollback had lost, with `registry_confirmed: true`.

**Cause.** Only a recorded rollback made the registry unconfirmed, and a query checked that before it waited for the leader.

**Fix.** The registry is confirmed only if this node or a voter has compared its state with the archive's since its start, and the confirmed
state has the archive's number. A voter's word keeps a rolling restart during an outage confirmed.

**Cost.** If all voters restart together during an outage of the archive, answers have an unconfirmed registry until it ends. A query in a
node's first 5 s can wait for the archive.

**Test.** `rolled_back_cluster_enrols_nobody_without_its_archive_and_keeps_findings_and_holds_through_the_restore` and
`rolling_restart_during_an_outage_of_the_archive_keeps_the_registry_confirmed`.
