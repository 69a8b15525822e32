# An offline run was misdated by an earlier run's anchor

**Found by** a review of the code, by a model.

**How it showed.** A robot's monotonic clock lost 2 s between a connected and an offline run. All 50 events of that run were missing from their
true window, and the robot was covered.

**Cause.** An offline run repeats a stored anchor, and so counted as anchored. A later run's anchor contradicted it, but anchors were compared
only within a boot.

**Fix.** Consecutive anchors with new beacons are compared across boots that share a clock. If they conflict, the entries from the first to
the boot of the second get their proven bounds, and a `clock_anomaly`. The index reads on to the first new anchor, also for a search.

**Cost.** A search makes one more index lookup for each block, and about ten near a restart or in an outage. A jump before a reboot of the
operating system stays invisible, since no later anchor has that clock.

**Tests.** `later_anchor_refutes_one_that_offline_runs_repeat`, and the vector `dating`.
