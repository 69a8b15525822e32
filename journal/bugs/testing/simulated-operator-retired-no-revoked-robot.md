# The simulated operator did not end a hold's wait for a revoked robot

**Found by** the deterministic simulation, in seeds 739, 755 and 759 of 06095740.

**Symptom.** After every import, the expiries of the imported history stayed deferred.

**Cause.** A hold that the imported history did not know had a robot with a revoked key, which is `not_sealed` for good. Since release 0.4.1, [an import waits](../retention/import-did-not-wait-for-held-robots.md)
for such a robot, and `cbb status` says to retire it. The simulated operator did not read that.

**Fix.** The operator retires a robot if the status names it for that wait, and its key is revoked or its spool is wiped. The check and the product are unchanged, so a wait for any other robot, or one that the status does not name, still fails.

**Test.** `imported_expiries_are_taken_over_once_a_revoked_robot_of_a_hold_is_retired`. The three seeds pass with this change alone.
