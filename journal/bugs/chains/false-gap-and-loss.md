# A gap and a loss were reported that never happened

**Found by** an independent test of replication, by a model.

**How it showed.** A robot with an upload limit got a `gap` while it was uploading. Restored nodes that started before
their archive's mount reported a `recorder_loss`.

**Cause.** A node looked only at its own backlog connections, and took the inventory of a recovering replica as
complete.

**Fix.** It asks every replica for a backlog connection within the timeout. A loss needs an up-to-date inventory from
every replica that is not declared lost.

**Cost.** A replica with a failed disk delays `recorder_loss` until it is replaced.

**Tests.** `reports_no_gap_while_another_replica_has_the_backlog_connection`,
`reports_no_loss_while_restored_nodes_lack_their_archive`.
