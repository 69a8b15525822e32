# The simulation took a cluster for recovered while most of its disks hung

**Found by** an extended seed of the simulation.

**Symptom.** After the recovery, the control plane had no majority.

**Cause.** The test was wrong. The end of a hung disk shortens only later jobs, and a running one takes up to 20 s. Two of three nodes had such a write of their Raft logs.
The check of the recovery passed, because it only reads, and the next step needed a majority that can write.

**Fix.** The recovery is complete only when fewer than half of the nodes have such a job. The faults and the timeout of the recovery are unchanged.

**Cost.** None.

**Test.** The seed, which shifts with every commit.
