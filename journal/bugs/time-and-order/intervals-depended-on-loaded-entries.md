# An event's interval depended on the entries that were loaded with it

**Found by** the promise check's comparison of tiers, a review of the code by a model, and a test of holds that failed in one run of four.

**How it showed.** A context event's interval changed after archiving or retention, which could reorder concurrent events. At a
range's ends, a count, a search and a query differed by an event. `explain --at` picked an event 15 s too late in an offline boot.

**Cause.** Every loaded anchor and receipt of a boot bounded all of its entries, and a distant anchor with a short round trip is
often the tightest. A hot replica loads single records, the archive whole blocks, an export whole leaves, and a hold keeps only
what is near. Single entries were also loaded without the ends of the boots that date them.

**Fix.** Loading the same entries on every route is impossible, so the rule became local. From version 3 of the bundle, an anchor
reaches only as far as the next anchor entry, and a seal's estimate counts only where its anchor is missing. Distant anchors and receipts
still check the clock. `find_anchors` returns all that a range's bounds then depend on, for queries and holds alike: two anchors on
each side, because an anchor entry's own bounds limit those of the next entries, and the ends of the boots between them.
Widening at the anchors would need only one, but intervals would then grow as later anchors arrive.

**Cost.** An event between two slow round trips has the width of the faster of them, where a distant anchor was tighter before.
A query reads up to four more records for each separate range.

**Tests.** `distant_anchors_change_no_interval`, `interval_depends_on_two_anchor_entries_on_each_side_and_on_no_other`,
`hold_keeps_its_bundle_and_later_proofs_survive_the_expiry_around_it`, and the vector `slow-anchors`.
