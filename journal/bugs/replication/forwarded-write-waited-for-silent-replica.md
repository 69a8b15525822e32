# One faulty node made answers unsaved or unchecked

**Found by.** The promise check (seeds 406 and 418), and temporary logs of every degraded answer in two further runs.

**Symptom.** With one of four nodes paused or cut off, a healthy node listed events with `saved: false`. Its answer then counted as degraded like the faulty node's own, so the client could prefer that one, with `unchecked` citations or `replicas_unavailable`.

**Cause.** A node without a replica forwarded the write to the first replica that seemed live, and waited 5 s for it. A query waits 1 s. That caused 11 of the 13 degraded answers of healthy nodes in one run. The other two came 1.3 s after a partition had ended, while a connection was not yet restored and the next node was already faulty.

[Shard moves](shard-moves-used-up-attempts.md) were a second cause.

**Fix.** After 300 ms the next replica is asked too, by the same function that hedges reads.

**Test.** `node_without_a_replica_saves_listed_events_past_a_silent_replica`.
