# The status showed backlog that had drained

**Found by.** A run of the simulator on many machines, by a model. It repeats on one machine when each node is paused for a second during
an upload: the status stayed at 8.5 MB while the agent's backlog fell to 1.5 MB.

**Cause.** A robot declares its backlog to its primary only, and the status takes the largest value of any connection. After a hedge,
the former primary kept its last value for as long as it stayed the standby.

**Fix.** With its next periodic declaration, the robot also sends the former primary its holdings with no backlog.

**Cost.** One message after a hedge. Agents of earlier releases still leave the old value.

**Test.** `leaves_no_drained_backlog_declared_at_a_former_primary`.
