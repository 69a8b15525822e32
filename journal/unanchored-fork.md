# Salvaged events of an unanchored fork had false intervals

**Found by** an independent test of a review's leads, by a model.

**Symptom.** A robot uploads live events ahead of its backlog, boots from an image that precedes that backlog, records offline, and is
salvaged. The new branch lay in the hole, and was bounded by the earlier receipts of the entries after it.

**Cause.** The stored records equal those of an honest robot whose backlog is partly uploaded: boots and `hlc` ascend, and the entries before the hole
arrive later. No rule of evaluation can tell the two apart, so the evidence has to be saved before the original spool is gone.

**Fix.** The robot uploads the first segment of each unsaved run ahead of other backlog, without credit, like a genesis entry. That segment has one entry, and
rebatching leaves it unmerged. A restored image starts the same boot number again, so its hashes or its clocks conflict with a saved entry, and the
existing rules for forks apply. No format or rule of evaluation changes, and an honest spool cannot conflict with itself.

**Cost.** One small segment more for each run. Each splits the hole, so a backlog that is never uploaded gives a `gap` finding for each run, and a window can have more
`backlog_pending` spans. Hence the limit of 64 runs. Not measured.

**Tried and undone.** If a spool ended in unanchored boots inside a hole, and its wall clock did not fit the entries around that hole, the salvage saved those
boots as `unsealed`. An old copy of an honest spool with a wrong wall clock then lost its seals.

**Rejected on paper.**

- Carrying no bound across an unlinked hole. An evaluation cannot tell a hole from entries that a query did not load, and an honest backlog is always received after
  its successors, so intervals would depend on the route. `latest` would also stop ascending along a chain, which the index's search for a window needs.
- Calling it a fork if `cbb.clock` states one clock for both sides and that clock decreases. It misses every real reboot, and accuses a robot whose clock jumps back.

**What remains.** The start of the run can be unsaved: the agent is of an earlier release, it stopped before its backlog lane connected, the run's key was not registered yet, or it
had over 64 runs since the image.
`known-issues/cases/unanchored_fork_gets_false_interval.py` shows the limit of runs, and is expected to fail.

An image of a running agent is not fixed either, as an independent test of this fix, by a model, showed. If the original recorded more in that run, the new boot can end below the
saved start of the original's next one, with the same boot number and a lower `hlc`. At a lower uptime, nothing shows the fork. At a higher one, the store reports it, and answers name the
robot as incomplete. But the third rule for branches compares no monotonic time, so the interval is false in both cases.
`known-issues/cases/running_image_fork_gets_false_interval.py` shows the second, and is expected to fail. Adding the monotonic time to that rule was not tried: it would fix only the second case, and would
change the evaluation of released bundles in which a faulty clock steps back across a hole.

**Test.** `image_from_before_the_backlog_is_not_dated_by_later_live_entries` and `uploads_the_start_of_each_boot_ahead_of_a_slow_backlog`.
