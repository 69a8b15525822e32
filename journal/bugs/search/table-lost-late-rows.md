# A table lost late rows after its store had refused writes

**Found by.** An independent test of the clients on real processes.

**Symptom.** A robot uploaded backlog while the archive was full for 25 s. The table kept 1 of 11 rows, and called itself complete.

**Cause.** The writer remembered the hashes of a round before it had stored their rows. The next round read the same events from the stream, and skipped them as written.

**Fix.** A failed round forgets its hashes.

**Test.** `late_row_is_added_after_a_round_whose_writes_have_failed`.
