# Heartbeats spent a quiet robot's credit

**Found by.** The deterministic simulation, when its test of an urgent flood ran on further seeds.

**Symptom.** Beside 58 busy robots on slow disks, a robot with one small event in 2 s waited 2,277, 4,094 and 2,011 ms in seeds 0, 6 and 7. The limit is 2 s.

**Cause.** A log of the queue showed the whole wait there. Each segment is charged 4 KiB for its overhead, so the robot's heartbeats and events of 500 bytes a second cost 6.7 KB a second.
An account gets about 40 KB in a round, and the virtual time stands still during a round, which took 10 s. After nine segments the robot was behind all large batches, and waited up to 2.7 s for the end of the round.

**Fix.** The segments of an account that stays below two segments and 2 KiB a second pass the queue, and are not charged. Together they get at most an eighth of the bytes that the queue admits.
Beyond that, each account pays as before. [Credit](../../decisions/credit.md#quiet-accounts) has the other options.

**Cost.** With thousands of idle robots on an overloaded node, their heartbeats take up to a ninth more of it. In the model of the queue, goodput then fell by 7%.

**Test.** `quiet_robots_do_not_wait_behind_a_flood_of_urgent_events` on eight seeds, and `quiet_robot_waits_only_for_the_window_when_its_overheads_exceed_its_share`.
