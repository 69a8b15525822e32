# A moved robot was elsewhere on one node and unlocated on another

**Found by** the deterministic simulation's comparison of routes, once it moved robots.

**How it showed.** A robot with a zone and poses returned to the site. One node called it `elsewhere`, and another selected it.

**Cause.** After a move, the evaluation ignores the old zone, so the last pose decides, if the entries since it are loaded. The index lookup read
those entries only if the zone left the question open, and did not know that rule. Whether they were loaded depended on the replica's record
boundaries.

**Fix.** The lookup links the last pose of every moved robot, across at most 4,096 entries as before.

**Tests.** `zone_of_the_old_site_excludes_no_moved_robot`.
