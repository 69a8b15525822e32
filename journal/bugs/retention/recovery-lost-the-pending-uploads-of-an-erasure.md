# A recovery lost the pending uploads of an erasure

**Found by** independent tests on real processes.

**Symptom.** After a restore without an archive, or a rollback with one, the later uploads of an erased window were served. After the restore that lasted for the seven days in which deletions are paused.

**Cause.** A merge brought the erasure back without its pending ranges. Only an evaluation set them again, and one that finds payloads commits nothing during the pause.

**Fix.** A merge adds the pending ranges of each erasure that it brings back. During a gap they are deferred with the archived expiries, so reads withhold those payloads.

**Cost.** If the gap is accepted without an import, those payloads stay withheld, and no erasure deletes them.

**Test.** `history/archived_state/erasures.rs`.
