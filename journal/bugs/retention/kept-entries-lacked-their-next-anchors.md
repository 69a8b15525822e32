# Entries that retention had kept lacked their next anchors in a query

**Found by** the deterministic simulation's comparison of routes, in extended seeds 26, 30 and 54 of 06095740.

**Symptom.** A window had stored entries, followed by deleted ones. A query gave those entries wider intervals than an export or a search, by up to 0.2 s. In one seed it so listed 5,220 events
where the count was 5,160. Each interval contained the true time.

**Cause.** A lookup [reads nothing after a tombstone](../time-and-order/receipts-differed-by-route.md) whose beacon is later than the window. That also removed the next stored anchors, which date
the entries before the tombstone. An export read them with the rest of a leaf, and a search as the clocks of its matches. Retention leaves such entries in ordinary use, because it keeps the leaf with a running boot's list of sources.

**Fix.** If the window has a stored record, the lookup keeps the later anchors that date it and were read from the same monotonic clock. It still reads no end of a later boot.

**Cost.** Up to three more records for such a window.

**Test.** `routes_agree_on_kept_entries_whose_next_anchor_has_expired`. Without the fix, 2 of its 4 clusters failed.
