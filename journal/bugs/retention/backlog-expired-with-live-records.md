# Backlog expired with the live records that overtook it

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** A rule of 35 s deleted 100 payloads 6 s after they had arrived, while no two clocks agreed.

**Cause.** A record without a confirmed receipt took that of a later sequence, and a cold block that of its last record. But live
records arrive before the backlog that precedes them.

**Fix.** Such a record ages only from the first pass with a confirmed time that writes it. A cold block ends where the receipt decreases.

**Cost.** The other records of its extent expire no earlier than it does. Extents that an earlier release wrote keep their receipts.

**Test.** `backlog_does_not_expire_with_the_live_records_that_overtook_it`.
