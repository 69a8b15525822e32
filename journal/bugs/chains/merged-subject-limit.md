# Merged backlog exceeded the limit on subjects

**Found by** an independent test of extreme input, by a model.

**How it showed.** 2,400 of 4,000 events with 120 subjects each were refused as an `invalid_segment`, also in salvage.

**Cause.** A robot merges up to 320 KiB, in which a repeated subject takes one byte, and readers allowed 262,144
subjects.

**Fix.** Readers allow 327,680, and a compile-time assertion ties the merge limit to that. Merging less would not have
saved the spools that are already rebatched, nor helped released agents.

**Cost.** A verifier of an earlier release refuses a bundle with such a segment.

**Tests.** `saves_merged_backlog_with_many_subjects`.
