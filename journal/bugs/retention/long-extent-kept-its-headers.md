# A long extent kept its headers until its last event expired

**Found by** a check of retention on real processes (K16).

**Symptom.** Release 0.1.0 wrote months of a stream as one extent. Its first headers expired only with its last event.

**Cause.** A rewrite kept the bounds of an extent, and headers expire by the extent.

**Fix.** The rewrite of an unforked extent of over two days ends a part after each day of receipts. The next pass deletes the expired parts.

**Cost.** The rewrite also reads the extent's metadata.

**Test.** `headers_of_an_extent_of_many_days_expire_by_the_day_of_their_receipt`.
