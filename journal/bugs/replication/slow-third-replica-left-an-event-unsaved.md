# A slow third replica left a saved event unsaved

**Symptom.** Under load, `forked_events_of_a_quorum_are_saved_without_another_write` listed an acknowledged event as unsaved.

**Cause.** A query waits 300 ms for the third replica's ranges, and then writes to a quorum what only one replica was seen to hold. Two disks were full, so that write failed too.

| Option | Outcome |
|---|---|
| Wait longer for the third replica | Rejected on paper. Every query with a lagging replica would wait for a slow one, although a write is enough |
| After a failed write, read the records from the live replicas that have not served the stream | Chosen. Only a query whose write fails pays for it, at most with one call's timeout per replica and robot |

**Check.** A copy of that test paused one replica for 0.8 s during the query. It failed without the change, and passed three of three times with it. It is not
in the suite, because a pause that load stretches beyond the liveness timeout of 2 s would fail it.
