# A salvage of lost events marked them as after the revocation

**Found by** independent tests on real processes, by a model.

**Symptom.** A revoked robot had events that were saved before the revocation and then destroyed. Its spool was salvaged, and all of
them were marked `after_revocation`.

**Cause.** Every segment with a revoked key went to the revoked stream, and a query compares only the sealed stream with the hashes
that a revocation stores.

**Fix.** A salvaged segment goes to the sealed stream if it has sequences up to such a hash that the sealed stream lacks. The query
then marks whatever does not lead to the hash. A robot's own upload is not treated so, because the holder of a stolen key could then
fork the sealed stream.

**Cost.** A salvaged spool that was forged with the revoked key can cause a `fork` finding where entries are lost.

**Test.** `salvage_of_lost_events_marks_only_those_after_the_revocation`.
