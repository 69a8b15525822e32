# Resent backlog aged from an old extent

**Found by** independent tests on real processes.

**Symptom.** Retention deleted acknowledged payloads seconds after their first upload. A killed robot had resent archived entries in one segment with its backlog, while the node had no confirmed time.

**Cause.** The rewrite of the old extent also read that overlapping hot record. It had no receipt, so it got the extent's date.

**Fix.** A record without a receipt gets an extent's date only if it has no entry outside the rewritten extents. Otherwise it ages from the rewrite.
The other records of such an extent still expire by their own receipts.

**Cost.** The headers of the old records stay until the resent record expires.

**Test.** `unconfirmed_record_does_not_age_from_the_extent_that_it_overlaps`.
