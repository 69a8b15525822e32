# Searches found a salvaged tail in every earlier window

**Found by** an independent check of a record of clients' requests, by a model.

**How it showed.** A search and a count of the day before a collision both had it. Its `earliest` was the year 1677 there and in `explain`, and right
in a query.

**Cause.** A tail is a stream of its own, without anchors. Single entries were loaded with the anchors of their own stream only. For the same reason,
a replica's estimate ranked a salvaged match anywhere before its receipt, so it could displace a true one within `--limit`.

**Fix.** A salvaged or revoked entry is loaded with the entries that link it to its sealed predecessor, which brings that one's anchors. Salvaged
matches count towards no limit until they are evaluated.

**A regression of that fix,** found by an independent test of answers, by a model: the salvaged matches then filled the limit when the other
candidates lay just outside the range, so the search asked for no more, and skipped its first matches. That decision now ignores salvaged matches.
The same test found two more. One cited revoked entry added 20,000 headers to a bundle, so only the first 1,024 after a revocation are linked.
A scan ended a salvaged block at its receipt, where a query [counts that 5 s later](../time-and-order/receipts-differed-by-route.md); it now does too.

**Tests.** `counts_a_salvaged_tail_once_whether_or_not_the_robot_keeps_it` and `salvaged_matches_displace_no_other_and_are_never_dropped`.
