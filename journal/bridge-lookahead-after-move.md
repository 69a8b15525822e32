# The search for a vehicle's next pose reads past a move

**Found by.** An independent test of the fixes, by a model.

**Symptom.** A bundle for one site's user had about 1,400 headers that a young bridge recorded at another site. Held bridges
also became `unlocated` after retention.

**Cause.** `PoseSearch::iter_lookahead` (60e9cf0b) ignores the departure, and holds do not keep what it reads.

**Fix.** Not attempted. The change stays, because the false `elsewhere` that it fixed needed no move.

**Test.** None.
