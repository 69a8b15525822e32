# A missing object stopped the retention of its shard

**Found by** an occasional failure of `hold_keeps_what_a_missing_event_about_its_robot_cites`.

**Cause.** Retention asks the transparency log for the leaves of the entries that it keeps. The log's trees are in the same objects, so one that
was destroyed failed every later pass.

**Fix.** A leaf spans at most 2.5 s of one boot. If the log cannot answer, retention keeps the headers of all blocks within that distance.
Taking the tree as lost was rejected: its object may return, and its proofs would then lack their headers.

**Cost.** Those further headers stay after the log has returned. No payload does.

**Test.** `retention_without_the_log_keeps_the_headers_of_any_possible_leaf`.
