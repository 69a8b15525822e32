# One cut-off site stopped a witness from reading any site

**Found by** a review of the design, and then on real processes, by a model.

**Symptom.** A witness that was a minute behind read no further leaf while one warehouse was cut off, and no export of another site
verified.

**Cause.** A shard was skipped after 8 s of failures, but a failure was forgotten after 8 s. An attempt that read more than 16 of the
shard's trees took longer than that.

**Fix.** A failure is forgotten only if 8 s pass between attempts. After one tree of a shard is unavailable, the batch reads no further
tree of it.

**Cost.** A batch can skip readable trees of a shard that has failed for 8 s. An export has their ranges logged again.

**Test.** `skips_a_shard_whose_failing_attempts_outlast_the_timeout`.
