# A scrub adopted an overwritten object

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** An object and its parity were overwritten, and one read of the verified version got status 503. Two scrubs
exited 0, and the lifecycle rule then destroyed 50 of 50 events.

**Cause.** The failed read fell back to the current version, and the parity was computed from those unverified bytes. The
next scrub took that parity as proof that the current version was intact.

**Fix.** A scrub verifies the extents in the current version. A repair or a new parity uses only bytes in which the extent
has been verified in memory, so a parity of the wrong bytes is replaced too.

**Test.** `scrub_computes_no_parity_from_an_overwrite_after_a_read_error`.

**Cost.** A repair decodes its extent once more.
