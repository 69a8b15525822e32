# Gaps and losses were never reported

**Found by** an independent test of replication and of a review's leads, by a model.

**How it showed.** Three holes stayed `backlog_pending`: a loss whose third replica returned after 80 s, every gap after
the 64th, and the hole of a chain whose spool was wiped.

**Cause.** A check gave up after 30 attempts, and counted as finished after 64 findings. Only declared chains were
checked.

**Fix.** A node keeps each chain's latest declaration, on disk too, until it is decided, and reports up to the limit of
findings. The holes of a chain that a live robot does not declare become gaps after `unserved_backlog_timeout_ms`.

**Cost.** One inventory request every 2 to 10 s for each undecided chain. Nobody can say whether the hole of an
undeclared chain was once acknowledged, so it is always a `gap`.

**Tests.** `keeps_a_declared_loss_until_every_replica_has_answered`, `reports_each_of_many_gaps`,
`reports_the_hole_of_a_chain_that_the_robot_no_longer_declares`.
