# A robot took its own scheduling delay for a queue on its link

**Found by.** An independent test with a simulator that lacked CPU, and a storm at full size.

**Symptom.** The robots of a busy machine uploaded a few kilobytes a second. The simulator's progress line meanwhile said "0 in backlogs".

**Cause.** A round trip included the time until the live lane ran, and each late one shrank the window. A connection also wrote only 20 ms of its rate each time that it ran. The progress line counted only the backlog that a scenario releases.

**Fix.** The lane subtracts the lateness of its own timer. A delay that comes and goes, and that the robot's own bytes cannot explain, does not shrink the window. One write may carry the bytes of the scheduling delay. The progress line has the robots' backlog bytes.

**Cost.** One more timer for each probe that meets a queue. On a full link whose queue is sometimes empty, the live p99 of `fills_the_uplink_and_keeps_its_queue_short` rose from 186 to 227 ms.

**Test.** `robot_does_not_take_its_own_scheduling_delay_for_a_queue` and `uploads_fast_from_a_machine_whose_network_stops_half_of_the_time`.
