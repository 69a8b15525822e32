# One site's outage stopped the log of every site

**Found by** independent tests on real processes, by a model.

**Symptom.** After a warehouse with the leader was cut off, exports and the stream of every other site failed. In another cluster, the
log stopped for good when the leader's only shard lost two replicas.

**Cause.** Rounds and cosignatures went to one of the leader's shards, whatever its site. After a failure the choice moved along a list
that was longer than the modulus, so it never reached the last shards.

**Fix.** The candidates are the shards with a live write quorum whose site the most voters may store. Failures rotate among exactly
those.

**Cost.** A leader in a warehouse writes each round over its uplink. Records that were saved in a warehouse before the upgrade, or
while the central shards were down, stay there.

**Test.** `prefers_a_writable_shard_beside_most_voters_to_the_own_one`.
