# A wrong wall clock expired every stored deferred payload

**Found by.** An independent test of the clients on real processes.

**Symptom.** With a wall clock that was 5 minutes ahead, or was set between two runs, a restart discarded payloads at an age of 6 s, of 120 s.

**Cause.** Their age was the present wall clock minus a time by the cluster's anchors or by the earlier wall clock.

**Fix.** Runs on one monotonic clock use that clock. After a reboot, the first anchor dates the files that were written with an anchor. The others get a whole duration, and belong to every requested window.

**Cost.** After a reboot, payloads can be kept for one duration longer.

**Test.** `anchors_and_not_the_wall_clock_expire_the_buffer_after_a_reboot` and `captures_a_window_of_an_offline_run_whose_wall_clock_was_wrong`. `keeps_the_buffer_across_a_restart_until_it_expires` had relied on the wall clock, and now gives its machine the id of a monotonic clock.
