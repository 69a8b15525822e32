# Replicas kept different headers

**Found by** a random test of retention on real processes.

**Symptom.** Without an archive, queries, searches and counts differed by node after a pass of an `--other-types` rule, by up to 12%. The additional events were `redacted` and in an `expired` span.

**Cause.** A replica deleted headers only with the last receipt of their block or extent. Each replica ends its blocks and extents elsewhere, so they deleted different parts of the same expiry set.

**Fix.** Without an archive, a replica deletes each record of an unforked chain that the set has, and also rewrites the block or extent in which the set ends.

**Cost.** A pass compacts up to one more block of each run. The last entry before a held range keeps its header.

**Open.** Each replica still applies its own receipts, and finds what a hold needs in its own blocks. In one of two runs with holds and faults, the nodes differed by 14 of 6,617 events.

**Test.** `replicas_without_an_archive_keep_the_same_headers`.
