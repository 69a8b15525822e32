# A hold did not warn of expired entries while its replicas recovered

**Found by** the deterministic simulation, as K90.

**Symptom.** For about a second after a restore, `cbb hold create` succeeded without a warning, although its window had expired.

**Cause.** Each replica queries the window and reports the `expired` spans. While too few replicas are up to date, the span is `replicas_unavailable`, and the replica took that for the absence of an expiry.
It consulted the expiry set only for entries that it lacked, and it had their tombstones.

**Fix.** A replica gives no verdict if a robot is `replicas_unavailable`, and the expiry set has entries of that robot with a cutoff after the span's start. Without a majority of verdicts the command exits 1, and the hold is in force.

**Cost.** In that state, the command also exits 1 for a window that is older than a rule and that an earlier hold has kept.

**Test.** `hold_during_the_recovery_of_its_replicas_names_the_expired_robots_or_fails`.
