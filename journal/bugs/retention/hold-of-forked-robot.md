# A hold lost what a forked robot cited

**Found by** an independent test of clients' requests under faults, by a model.

**Cause.** A held area left out a forked robot that was `elsewhere`, so retention deleted its causes. It also deleted the entries that link the
branches to the window. The same query then selected the robot as `unlocated`, without those causes.

**Fix.** A hold of an area keeps what every robot of the site cites in its window, as it already kept their segments. A first fix did
that only for forked robots, which is too late if the fork follows the pass.

**Cost.** Each pass queries the whole site for the window of such a hold.

**Tests.** `zone_hold_keeps_what_a_forked_robot_elsewhere_cites` and `zone_hold_keeps_what_a_robot_cites_before_it_forks`.
