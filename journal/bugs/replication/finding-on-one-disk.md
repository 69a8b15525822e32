# A pending finding was lost with one disk

**Found by.** An independent test of earlier runs' anomalies, by a model.

**Symptom.** Without a Raft majority, a listed `invalid_segment` finding vanished when its reporter lost its disk.

**Cause.** Only the reporter's outbox had it.

**Fix.** Without a leader, a report also waits for one of two live peers to store it. A node keeps offering the findings
that no peer has stored, also while their proposal takes over 250 ms.

**Cost.** One call between nodes for each such finding, and several proposals of it. With a leader, a finding has one
copy until its commit, about 100 ms.

**Test.** `finding_without_a_majority_survives_the_disk_of_its_reporter`.
