# Receipts and seals gave an event another interval on each route

**Found by** the deterministic simulation's comparison of routes, in 8 of 150 seeds.

**How it showed.** An export had wider intervals than the query, and so more events. Two nodes also differed from each other. After retention,
intervals differed by microseconds.

**Cause.** A receipt limited `latest` wherever it was tighter than the anchors. A resent segment has another receipt on each replica, and a bundle may
state none earlier than the log's. Where the anchor before an entry was missing, the seal at the end of the loaded run stood for it, and each route
ends its runs elsewhere.

**Fix.** In a boot with an anchor, a receipt counts as 5 s later, which exceeds a robot's failover after 3 s of silence. The index searches from 5 s
before a window. Seals date only a boot without an anchor entry. Receipts and seals still check the clock, and the proven bounds are unchanged.

**Rejected, without code.** Ignoring receipts altogether leaves the index no bound for a robot whose anchors are all wide, so each query would read
its whole history. Taking every receipt from the log makes queries and searches depend on it, and entries that are not logged yet would still differ.

**Cost.** Behind a slow anchor, `latest` is later than before, by less than that round trip. An index lookup visits the summaries of 5 s more. Neither
was measured. In one seed, events whose earlier anchor had expired were 2.9 s wide, because the next was slow.

**What remains.** A boot without a stored anchor has only its receipts, and a bundle must state the last of each leaf. The next boot's start could
replace them, but a robot can be off for weeks. Retention also makes such boots, when it deletes the last anchor of one that has ended. Its last seal
has an estimate, but the log does not bind a seal inside a run, so the holder of the robot's key could shift those events.

**Tests.** `later_receipts_of_a_resend_change_no_interval`, `receipt_limits_the_interval_that_a_stalled_anchor_gives`,
`end_of_the_loaded_run_changes_no_interval_while_an_anchor_is_missing`, the vector `anchor-sources`, and
`known_issue_later_receipts_change_an_unanchored_interval`.

**Keeping the anchor was tried.** Retention kept the headers of the record with the last anchor before its cutoff, if a restart without a shutdown came before the
next anchor. With no robot exempt from the comparison of counts, extended seeds 30000 and 30019 failed with and without it, and 30003 and 30013 only with it.
Those were not traced, and the two builds had other differences. It also keeps headers past their rule, so it was removed.

**Earlier windows.** Such a boot's last entries, and its `unclean_restart`, were in every earlier window, because they were read as the end of a boot. The lookup now reads
nothing after a tombstone whose beacon is later than the window (`boot_whose_anchors_expired_is_in_no_window_before_them`). That excludes robots that are retired, forked, fixed,
moved in the window or have several chains, and entries that are read as context. Attesting the tombstone's anchors would cover those, but the recorder's key alone could
then shift witnessed events out of a covered window. The simulation's exemption therefore stays.
