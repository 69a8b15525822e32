# An expired window listed the entries before a later fork

**Found by.** Extended seeds 30317 and 30384 of the deterministic simulation, at 62c381ed, and later seed 30434.

**Symptom.** A count was 0 where its query listed 6 events, all 10 s after the window, `unanchored` and without a lower bound. Their `latest` differed between a query and an export.
The robot also had false `fork` and `unclean_restart` spans in that window.

**Cause.** Not deleted anchors, as first guessed. A query reads a fork's last common entry, and did not read the stored anchor before it. All entries before the window's end had
expired, and a seal dates only the end of a run, so nothing bounded those entries if the trunk went on in another boot.

**Fix.** The lookup reads that anchor too. If retention has deleted it as well, the known issue of deleted anchors remains.

**Test.** `expired_window_lists_no_entry_of_a_later_fork_after_a_crash`.

**Another cause.** Extended seed 30411 fails without retention. A third branch of a fork has neither its first entry nor an anchor, so only receipts date it, and those
[differ by route](../time-and-order/receipts-differed-by-route.md). The simulation exempts such robots only after retention.
