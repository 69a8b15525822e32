# Retention deleted the end of a leaf, so exports of that period never verified

**Found by.** An independent test of the core, by a model.

**Symptom.** With a witness and `--other-types`, robots paused and resumed their uploads and recorded retained events. After
retention, the export exited 3, because a range was in no cosigned checkpoint.

**Cause.** A pass keeps the headers up to the end of a kept record's leaf. A robot can send entries again in a longer segment:
entries 1452 to 1455 ended one leaf, and 1452 to 1492 began the next, which ended at 1495. The longer record overlapped the
first leaf and stayed, but nothing protected its own leaf.

**Fix.** A pass also keeps the leaves of each record that extends beyond a kept leaf. For archives that already have such a run,
an export that finds the end of a leaf expired has the run logged again, and waits for that.

**Test.** `record_that_overlaps_a_kept_leaf_keeps_the_headers_of_its_own` and
`run_is_logged_again_if_the_end_of_its_leaf_has_expired`.

**Cost.** Up to one more leaf of headers stays for each such record. A run that is logged again is labelled `late_witness`.
