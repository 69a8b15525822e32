# Citations of a revoked key's events were never checked

**Found by** independent tests on real processes, by a model.

**Symptom.** They stayed pending for ever, and a wrong token got no `mismatch` finding.

**Cause.** The stitcher sought a target only in the sealed stream.

**Fix.** It compares a citation with the revoked stream too, and a match in either resolves it.

**Cost.** A chain with a revoked stream is compared twice.

**Test.** `checks_the_citations_of_a_robot_whose_key_is_revoked`.
