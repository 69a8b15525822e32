# A scoped bundle had headers from long after a move

**Found by.** An independent test of proofs and access, by a model.

**Symptom.** After a paused upload, a bundle for the old site had the header of a collision at the new one, 10 s after the
move.

**Cause.** A run must end at a logged seal, and the robot merged backlog by size alone, dropping the inner seals. A slow
robot's segment spanned minutes.

**Fix.** A merged segment spans at most 8 s. A robot that records under 32 KiB a second pays one envelope and seal, about 270
bytes, per 8 s of backlog, and compresses less well; that loss was not measured. Segments that earlier releases merged have
no inner seal, and stay as they are. Carrying SHA-256's state in place of each header would cover those too, but needs a new
section in the format and both verifiers.

**Test.** `scoped_bundle_lacks_the_backlog_from_after_a_move`. [scoped-bundle-omission.md](../../decisions/scoped-bundle-omission.md) later ended the rest.
