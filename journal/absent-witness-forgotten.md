# An unreadable checkpoint makes the log forget an absent witness

**Found by.** A reading of the code, by a model. It has not been reproduced.

**Symptom.** An export can lack the later cosignature of a witness that missed the range's first checkpoint and is now down. A trust root with
only that witness then rejects the bundle until the witness returns.

**Cause.** Each cosigned record copies `absent_witnesses` from its predecessor. `read_latest_cosigned` returns `None` if that is lost, or
archived and unreadable, so the next record starts with an empty list.

**Fix.** None. Waiting for the record would stop all cosignatures during an outage of the archive, and for ever after a loss.

**Test.** None.
