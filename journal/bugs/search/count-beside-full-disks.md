# A count omitted a robot's newest events beside full disks

**Found by** the deterministic simulation, in extended seed 1142 of c391515b, one of 200. **Not fixed.**

**How it shows.** Two replicas' disks were full. A count was 9 where 21 events had happened, and did not name the robot of the other 12.

**What is known.** The evaluation of coverage read that robot up to entry 114, and called it covered. The scan then used the two replicas with full
disks, which ended at entry 87. Whether any later entry was acknowledged was not checked.

**Attempt.** Naming each robot of which the evaluation had an unsaved entry did not change the result, for an unknown reason.
Comparing the sequences that the evaluation read with those that the scan's replicas hold was not tried.

**Test.** None, because any change of the product shifts a seed's schedule.
