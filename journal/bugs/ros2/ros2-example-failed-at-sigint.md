# The ROS 2 example could exit 1 at SIGINT

**Found by** CI on a loaded machine, where `test_reaction_cites_the_message_that_caused_it` failed with `1 == 0`.

**Symptom.** With its timer at 1 ms, the example's sensor exited 1 in 22 of 30 runs, with `RCLError` from `publish` or from the wait set.

**Cause.** rclpy's signal handler shuts the context down on another thread, while the executor still uses it.

**Fix.** The example handles the signals itself and leaves its loop between callbacks, as `cbb-ros2-record` does. 0 of 30 runs then failed.

**Test.** `test_example_exits_cleanly_at_a_signal_during_a_callback`, which forces that order.
