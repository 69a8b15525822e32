# A salvage after a revocation marked earlier events

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** A revoked robot's spool still had acknowledged segments, and salvage stored them again. Once the originals had
expired, their events were served as `after_revocation`, and a replaced retained value was context.

**Cause.** The store recognizes duplicates only within one stream. A revoked seal, or the lack of one, puts a segment into
another.

**Fix.** Salvage already asks the replicas about expired entries. It now also skips such a segment if two of them have its
entries as sealed, by hash, and can read them. An index alone is not enough, since the spool may be the last copy. This costs
one request per batch, and a salvage of such segments must be repeated if their originals are in an archive that is down.
At first that failed the whole batch, and so the unsaved segments too. Now only the segments that need the archive are refused.

**Test.** `salvage_after_a_revocation_stores_only_the_unsaved_segments`, `revoked_robot_is_salvaged_while_the_archive_is_down`.
