# Answers after an accepted gap did not name it

**Found by.** A review of the fault model's limits, by a model.

**Symptom.** After `cbb gap accept`, an answer for a later window had a confirmed registry and no warning. It omitted a robot that was enrolled in the lost
period and not since, and it ignored that period's revocations.

**Cause.** An answer listed only the gaps that overlap its window.

**Fix.** An answer with a confirmed registry also lists the earlier gaps that have lost changes, as the caution `earlier_registry_gap`. An unconfirmed registry
was rejected: the cluster cannot learn that every lost act was repeated, so no answer would ever be complete again.

**Cost.** The caution stays until an import closes the gap.

**Test.** `robot_reveals_a_rollback_without_an_archive_until_an_administrator_accepts_the_gap`, which required no mention of the gap, and now requires this one.
