# A restore lost the end of a first leaf, so no covered window verified

**Found by** the [independent check](../transparency/rewritten-history-logged-again.md#independent-check) of the witness, by a model that wrote none of it.

**Symptom.** Robots ran while the archive was written, and then all nodes were lost and restored. With a witness that reads the leaves,
each export of a covered window near the loss exited 3 after 21 s, also of a window after the restore. Both verifiers said that the history was
not the first version. That was 4 of 8 exports in one run, and 8 of 12 in another.

**Cause.** The witness had a leaf over entries 70 to 72, and the archive ended at 71. A bundle has the entries on both sides of a recorded loss, so it had
70 and 71, which no first leaf proves. The verifiers accept that only of an incomplete robot. The earlier tests restored stopped robots, whose leaves were whole.

| Option | Outcome |
|---|---|
| Accept a cut leaf of a covered robot | Rejected: a forger could replace 70 and 71 with a watermark that hides events of the window |
| Accept it if the proven entries alone give the same coverage | Both verifiers would evaluate each such robot twice |
| The exporter leaves out the cut entries of a covered robot | Chosen. No verifier and no format changes |

**Cost.** The hole starts up to one leaf earlier. If the window reaches into that leaf and ends before the loss, the bundle names the robot as
incomplete and lacks those events, while the query lists them. A window that includes the loss has them, as `overlapping`.

**Test.** `covered_windows_verify_after_a_restore_that_lost_the_end_of_a_first_leaf`.
