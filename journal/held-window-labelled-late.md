# Retention gives a held window the label `late_witness`

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** A new export of a promptly witnessed, held window had ranges from a minute after it, and the label was theirs.

**Cause.** From reading the code: a query loads two anchors after each range. Once retention has deleted the nearest, it
takes later survivors, and the verifier expects each run to be witnessed within a minute of the window.

**Fix.** None yet. Omitting those anchors from exports alone would make intervals differ between answers.

**Test.** None. `cbb verify --format json` shows which ranges are late.
