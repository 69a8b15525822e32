# A drain made searches `replicas_unavailable`

**Found by.** An independent check of clients' requests, by a model.

**Symptom.** While a healthy node was drained, about 0.5% of the searches through one node named robots as `replicas_unavailable`.

**Cause.** A query starts again when a replica reports a newer shard map, and its third attempt takes whatever answers. A drain changes the map many times within a second.

**Fix.** For 20 s, an attempt during which the shard map changed does not count. A first fix exempted only changes of an epoch, and left 6 of 3,190 answers degraded: the end of a hand-off interrupts a query too, within one epoch.

**Test.** The finder's script, which drains three nodes under continuous searches: 3 of 523 answers were degraded before, and none of 2,277 after. Two smaller end-to-end tests passed without the fix. `query_outlasts_more_shard_moves_than_it_has_attempts` fails without it: in the deterministic simulation, it delays the querying node's links by more than a move takes.
