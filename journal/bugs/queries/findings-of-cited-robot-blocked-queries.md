# The findings of a cited robot blocked queries

**Found by.** A test of the system's limits on real processes, by a model.

**Symptom.** With 40,960 `mismatch` findings that name one controller, a query with 1,000 citations of that controller took 21 s. It held a
thread of the runtime meanwhile, so closing its connection did not end it.

**Cause.** For each token, the query searched all findings of the cited robot for a fork. The stitcher, the event stream and the ingest
searched in the same way. No quota limits the findings that have a robot as `other_robot`.

**Fix.** The table of findings has an index by robot and kind, which is rebuilt when the state is decoded. The query takes 0.3 s.

**Cost.** One more index entry for each finding and robot. The stored format is unchanged. An answer still lists every finding of its robots.

**Test.** `finding_is_recorded_once_and_listed_for_both_robots` covers the index. No test measures speed.
