# Later entries gave a witnessed window the label `late_witness`

**Found by.** Two independent tests of the operator's tools, by a model.

**Symptom.** A new export of a promptly witnessed window had ranges from over a minute after it, and the label was theirs. It took
a hold and retention, a parked robot's next pose, or a replacement's chain.

**Cause.** A query also loads later entries that can date or locate the window. Once retention has deleted the nearest anchors, that is the
chain's last entry. The verifier ignored what follows a run's first anchor after the window, but expected each separate run within a minute.

**Fix.** Both verifiers apply that rule across runs: one that follows such an anchor on its branch, or in a chain that was registered
after the window, decides no more than a longer run would. It must still be witnessed within a minute of its own receipt. Omitting those
entries from exports alone would make intervals differ between answers.

**Test.** The vectors `later-run*`, in `labels_the_forgeries_that_cannot_be_rejected`.
