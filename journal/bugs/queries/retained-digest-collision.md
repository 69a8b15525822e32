# A retained entry was omitted because its digest collided

**Found by** an independent test on real processes, by a model.

**Symptom.** Two retained types of one robot had the same 32-bit digest. A later window lacked the older one as context, without a warning. A robot with 10,000 retained names has such a pair with a probability of 1%.

**Cause.** The search for retained entries skips each block whose digests it has all seen, so an equal digest counted as an equal name.

**Fix.** A summary has two independent digests of each retained type and source, in the same set. A name is skipped only if both collide, which has a calculated probability of about 2 in 10 million for 10,000 names. No format changes.

**Cost.** Four more bytes for each retained name of a summary. The index of records that an earlier release has saved keeps one digest.

**Test.** `lists_two_retained_types_with_the_same_digest_as_context`.
