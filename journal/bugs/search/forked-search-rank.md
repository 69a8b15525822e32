# A forked robot's later events displaced a search's first matches

**Found by.** An independent test of the core, by a model.

**Symptom.** `search --limit 3` listed three collisions of a forked robot that were certainly later than another robot's.
b6ae856 was right.

**Cause.** A replica estimates a forked entry from its own record. Without a time in the seal that is unbounded, and its
middle ranked the entry hours early. The evaluated intervals were never compared with the ranks.

**Fix.** Such entries are not ranked; the first or last 1,024 beyond the limit of each stream are evaluated. Giving them the best
possible rank came first, and made a search of 1.5 million forked entries take 30 to 62 s in place of 2. A listed match counts only if its interval reaches the
time up to which the replicas scanned; otherwise the scan is repeated with more candidates.

**Test.** `forked_entries_without_an_estimate_are_ranked_by_their_intervals`.

A further test showed that the last by sequence omit a shorter, newer branch, so the first or last by receipt are evaluated too.
