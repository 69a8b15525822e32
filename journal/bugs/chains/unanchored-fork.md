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

**What that left.** The start of the run can be unsaved: the agent is of an earlier release, it stopped before its backlog lane connected, the run's key was not registered yet, or it
had over 64 runs since the image. An image of a running agent was not fixed either, as an independent test of the fix, by a model, showed. If the original recorded more in that run, the new boot can end below the
saved start of the original's next one, with the same boot number and a lower `hlc`. At a lower uptime, nothing shows the fork. At a higher one, the store reports it, but the third rule for branches
compares no monotonic time, so the interval was false in both cases. The errors were 11.5 s and 7.6 s in two scripts.

**Second fix.** The rule that was undone above returns, without its guess from the wall clock. If a spool ends in a hole, below a saved entry and without a link to one, the salvage saves its last unanchored
boots as `unsealed`. No receipt of another entry dates those. An anchor that a boot has only carried over does not count, because an image has it too. The decision uses only what is saved as sealed after
each boot's start, so it is the same in each request and when the command is repeated.

The cost is the one for which it was undone: an old copy of an honest spool gives no coverage until the original is uploaded. A false interval is worse. The first segment of the boot keeps its
seal, because a conflict with the original's start is the only proof of the fork. We expected its system entries to keep a false interval, and wrote an expected-failure test, but they had true ones there. No other history was tried.

**Test.** `image_from_before_the_backlog_is_not_dated_by_later_live_entries`, `image_of_a_running_agent_is_not_dated_by_later_live_entries` and `uploads_the_start_of_each_boot_ahead_of_a_slow_backlog`.

## Independent check of salvage

A model that wrote none of this salvaged two spools on real processes, with a witness that reads the leaves, while the cluster had later live entries
after a hole. One was of a robot that had booted from an old image: 32 entries were saved as `unsealed`, and the fork was reported. The other was an old copy of the true spool, which kept its
seals. After the salvage of the original, all 236 and 186 events were listed. Each interval overlapped the time between its request and its response, and all 20 exports verified in both
verifiers. The check found nothing. It did not reset the monotonic clock.
