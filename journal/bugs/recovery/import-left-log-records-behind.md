# An import of the cluster's own history returned no log records

**Found by** the promise check on real processes.

**Symptom.** After two replicas were lost, an import returned their events, but not their records of the transparency log. The events
were logged again with a later witness time, and exports were slow.

**Cause.** The records were sent only for the cosigned log of another history.

**Fix.** They are also sent from a disk of the same history, and by a node that returns after it was declared lost. A running removed
node still cannot send them, since it is not trusted.

**Cost.** The control state lists each chain of an imported disk's log, and an import compares each.

**Test.** `import_of_a_disk_of_the_same_history_returns_its_log_records`.
