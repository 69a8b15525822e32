# A restart just after a disk's replacement gives a false audit gap

**Found by.** An independent check of clients' requests under faults, by a model.

**Symptom.** All nodes restarted within 10 s of the replacement, and `cbb audit` exited 3 with "lost its disk", in 3 of 3 runs. b6ae856 does not.

**Cause.** From reading the code: peers save a node's `DiskGeneration` only every 10 s.

**Fix.** None.

**Test.** None.
