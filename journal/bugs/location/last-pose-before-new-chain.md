# `last_poses` ignored the losses of a new chain without a pose

**Found by.** An independent test of the clients, by a model.

**Symptom.** A robot started a new chain, which refused a pose or crashed before it had one. Answers had the last pose of the previous chain.
So they had if the new chain's pose was unanchored, and its interval began earlier.

**Cause.** A loss ended only its own branch's poses, and the recorder searches a chain for losses only from its first needed pose or retained entry.
The poses of different chains were ordered by their intervals.

**Fix.** A new chain before the window ends the last pose, as it does a retained value. The end of the previous chain is unknown, so it is a hole in any case.

**Cost.** A parked robot has no last pose after a wiped spool or a new enrolment, until it records one.

**Test.** `new_chain_before_the_window_ends_the_last_pose` and `last_pose_of_an_unanchored_chain_replaces_that_of_an_earlier_chain`.
`answer_has_the_last_pose_of_each_selected_robot_and_vehicle` had expected the earlier chain's pose.
