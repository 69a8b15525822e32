# Flash that lost a synced write got its robot blamed

**Found by** the journal's own account of the spool, and shown by an independent test of clients' requests, by a model.

**How it showed.** The flash lost a segment that was already uploaded. The next run reused its sequence numbers, and the `fork` finding blamed the robot.

**Cause.** Every signed fork blamed its robot.

**Fix.** A fork blames the robot only if the conflicting entries are of one boot. Otherwise an honest robot that restarts from an earlier state of
its storage signs exactly those entries. The finding, both branches and the missing span remain.

**What cannot be fixed.** The fork itself: an offline robot has only its flash to know what it has signed. If the lost write had the run's
first entry, both branches have the same boot, and are byte for byte those of a restored image. Not blaming those would blame no fork at all.

**Cost.** A robot that forks on purpose can avoid the blame, though not the finding, by claiming a restart.

**Test.** `fork_by_a_restart_after_a_lost_write_blames_no_robot`.
