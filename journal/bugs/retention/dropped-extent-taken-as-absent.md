# Retention deleted what the events of a missing object cite

**Found by** an independent test of the operator's tools, by a model. The other rows are from a review of the same change, by a model.

**Cause.** Since 98f3c542 a scrub drops the extent of a missing object from every index. Its consumers took it as absent for good.

| Symptom | Fix | Test |
|---|---|---|
| A hold's query saw no events, so retention deleted their causes. The object then returned | If the window has or cites lost entries, everything that can precede its end is held | `hold_keeps_what_the_events_of_a_missing_object_cite`, `hold_keeps_what_a_missing_event_about_its_robot_cites` |
| A returned branch of a fork was deleted, because a rewrite of the other branch covered its sequences | An extent that a loss overlaps is garbage only if its last hash is held | `returned_branch_of_a_fork_is_no_garbage` |
| An object that returned with a damaged block replaced the robot's intact copy | All blocks are verified before such an import | `object_that_returns_damaged_replaces_no_copy` |
| Retention deleted the headers between a lost entry and the end of its leaf | The record after the hole keeps its headers | `retention_keeps_the_headers_that_the_proof_of_a_lost_entry_needs` |
| A returned file stayed `recorder_loss` until the next scrub | Each replica polls the objects of dropped extents | `returned_object_is_served_without_a_scrub` |
| The second scrub exited 0 | It reports dropped extents that no copy has replaced | `scrub_reports_a_lost_extent_until_its_object_returns` |

Failing the pass, as for an unreadable window, was rejected: a hold can last for years and a destroyed object never returns, so
nothing in the cluster would expire any more.

**Cost.** Such a hold keeps up to one retention period of the whole fleet until it is released or the entries return. A replica reads each
missing object once every 2 s, for at most 5% of the time.
