# Salvage exited 0 without the newest journal

**Found by** an independent test of the robot's libraries, by a model.

**Symptom.** 50 of 100 flushed events were missing, and salvage reported no damage.

**Cause.** It listed only ranges before a readable frame. A boot also checks the head's marker.

**Fix.** Both use `SpoolContents::is_end_lost`, and salvage exits 3.

**Test.** `salvage_fails_without_the_newest_journal`.
