# Concurrent writes damaged a robot's placement

**Found by.** The promise check, in seed 419 at 62c381ed. The other eleven runs of that series were clean.

**Symptom.** After every node of their enrolment had been replaced, two robots that restarted after `node rotate-key` never uploaded again. Their events stayed in the spools.

**Cause.** Each placement is written by its own job, through one temporary file. A rotation sends two in a row, and `placement.toml` had the shorter one followed by the end of the longer. A damaged file counts as absent.

**Fix.** The writes take a lock.

**Test.** `concurrent_writes_leave_the_latest_placement_intact`.
