# An erasure with a later window ignored moves between sites

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** A robot that left the site before the window had its payloads at the other site withheld for good. If another robot arrived at the same time, the erasure did not apply to that one.

**Cause.** An evaluation replaced the pending ranges only of the robots that it still listed, and the leader compared only the number of those robots.

**Fix.** A full evaluation replaces the pending ranges of every robot that was ever in the site. The leader compares a checksum of the robots and their numbers of moves.

**Cost.** None that was measured.

**Test.** `follows_two_robots_that_swap_their_sites_before_the_window`.
