# A restore hid what later node keys had signed

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** Without an archive, and with node keys that were rotated after the backup, `cbb audit` listed none of the
entries that all disks still had. Events of that time had wider intervals.

**Cause.** Audit entries and beacons verify only with a registered key, and a surviving disk returned no node key. A node
also verified its uncommitted audit chains only once, at its start, which precedes that recovery.

**Fix.** The new command `RecoverNodeKeys` registers those keys as former keys, which verify but do not authenticate. A node
that the backup lacks is registered as removed. Chains that did not verify are read again when the registry gains a key.

**Test.** `surviving_disks_return_the_audit_entries_of_later_node_keys`, `recovered_node_keys_verify_but_admit_no_member`.
