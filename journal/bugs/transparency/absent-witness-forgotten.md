# An unreadable checkpoint made the log forget an absent witness

**Found by.** A reading of the code, by a model.

**Symptom.** An export lacked the later cosignature of a witness that had missed the range's first checkpoint and was now down. A trust root with
only that witness then rejected the bundle until the witness returned.

**Cause.** Each cosigned record copies `absent_witnesses` from its predecessor. If that was lost, or archived and unreadable, the next record
started with an empty list. Waiting for the record would stop all cosignatures during an outage of the archive, and for ever after a loss.

**Fix.** The next record assumes that every configured witness cosigned the unreadable one. That is an upper bound, so an export searches
the earlier records. If its search ends at the assumption itself, it continues after it.

**Cost.** One more search for each such record. A witness that has been removed from the log's settings is still forgotten.

**Test.** `unreadable_checkpoint_hides_no_cosignature_of_an_absent_witness`.
