# An export had the start of a chain that was enrolled long after its window

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** After `enroll --replace`, every export of an earlier window had the new chain's first entries. A scoped user got
another site's types, zones and poses. A promptly witnessed window was labelled `late_witness`, and during a witness outage
it did not verify.

**Cause.** The index lookup bracketed the window in every chain, although an evaluation needs no entry of one that starts later.

**Fix.** A chain that was enrolled after the window is read only if it ran before its enrolment, can declare a loss that
reaches the window, has a salvaged or revoked stream, or has a pose that an area needs and was enrolled before any departure.

**Cost.** None measured. An area's export still needs each robot's next pose, so it exits 3 while that is unwitnessed.

**Test.** `scoped_bundle_lacks_a_chain_that_was_enrolled_at_the_next_site` and
`later_chain_is_read_only_for_its_first_pose_or_a_declared_loss`.
