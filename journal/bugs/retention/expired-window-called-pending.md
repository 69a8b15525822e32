# An expired window was also `backlog_pending`

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** An agent of 0.1.0 had an offline run with a retained event. After retention, the expired windows before that run also asked
the investigator to query again, although everything had been saved.

**Cause.** The query read the ends of that run and the next surviving anchor, and not the tombstone between them. The run has no anchor, so
that hole overlapped the window, and had the default reason.

**Fix.** A lookup that meets a tombstone also reads one in each later hole between the entries that it needs.

**Test.** `only_an_expired_window_reads_the_tombstones_of_later_holes`.
