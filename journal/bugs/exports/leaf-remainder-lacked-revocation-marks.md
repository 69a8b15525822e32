# An export did not mark the events that completed a leaf

**Found by** the deterministic simulation, as K62.

**Symptom.** A bundle listed an event of a revoked key without the mark `after_revocation`. The event was close to the end of the window.

**Cause.** Each run of a bundle must end where a leaf of the log ends, so an export reads the rest of the last leaf. That rest can have events of the window
which were saved after the index lookup. The export kept the segments of that read, and dropped its verdicts on the revocation. A replica with a stale registry had saved the segments as sealed.

**Fix.** The read that completes a leaf adds its defects and its preceding ranges to the robot's record, as every other read does.

**Cost.** None. The read had computed them already.

**Test.** `export_marks_the_events_that_it_reads_to_complete_a_leaf`. Without the fix, its schedule failed on 8 of 8 seeds.
