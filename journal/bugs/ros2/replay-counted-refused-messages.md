# A replay through an agent counted refused messages as recorded

**Found by.** An independent test of the clients and connectors, by a model.

**Symptom.** With a full spool and 6 MiB images, the replay printed "refused 0" and exited 0.

**Cause.** A message counted as recorded if the agent had not answered within 10 ms, and the library discarded the later refusal.

**Fix.** The library counts the events that are refused, or left unanswered by a crash, after their calls. The replay adds them to its total.

**Cost.** None.

**Test.** `library_counts_the_events_that_are_refused_after_their_calls`.
