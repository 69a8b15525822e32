# A hold lost what a forked robot cited

**Found by** an independent test of clients' requests under faults, by a model.

**Cause.** A held area left out a forked robot that was `elsewhere`, so retention deleted its causes. It also deleted the entries that link the
branches to the window. The same query then selected the robot as `unlocated`, without those causes.

**Fix.** A hold of an area keeps what every forked robot cites in its window.

**Test.** `zone_hold_keeps_what_a_forked_robot_elsewhere_cites`.
