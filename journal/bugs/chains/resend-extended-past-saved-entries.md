# A resend that one replica held counted as saved

**Found by.** the deterministic simulation, in extended seed 1142

**Symptom.** While two disks were full, a count omitted 12 events of a robot that it did not name. A query listed such events
with `saved: true`.

**Cause.** A query decided that a portion of a chain was saved, and applied that to each record that it read for the portion.
A robot that got no acknowledgement had sent those entries again in a longer segment, which only the third replica stored.
Its further entries made the robot covered, but the two replicas that the count scanned lacked them.

**Fix.** A record is saved only if a quorum holds all of its entries; otherwise the query saves it first. A search names a
robot `replicas_unavailable` if its coverage was evaluated with entries that could not be saved.

**Test.** `longer_resend_that_one_replica_holds_is_neither_saved_nor_silently_uncounted`
