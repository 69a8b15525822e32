# Events of a revoked key expired without an `expired` span

**Found by.** An independent test of clients' requests under faults, by a model

**Symptom.** A replaced robot went on recording with its revoked key. After retention, a window that had listed those events
was empty and covered.

**Cause.** Only the holes of a chain's trunk gave spans, and only up to the chain's replacement. Salvaged tails, and a
replaced chain that a second writer continued, had the same defect.

**Fix.** The index lookup dates each tombstone, and the record attests those that overlap the window in `expired_spans`. A
tombstone without an anchor starts at the trunk's preceding entry, or for a later chain at its registration.
`expired_payloads` applies to branches of every class. Loading the head of such a stream was rejected: its anchors have
expired, so it dates nothing. The cost is one field in version 3 of the bundle and one in `cbb-node/3`.

**Test.** `expired_events_of_a_revoked_key_are_named` and the vector `attested-expiries`.
