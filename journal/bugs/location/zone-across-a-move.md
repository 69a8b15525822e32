# A zone of the old site excluded a moved robot

**Found by** an independent test of the read path, by a model.

**How it showed.** A robot repeats its last zone in every entry. After a move it was `elsewhere` by that name, without having said where it was in the new site.

**Cause.** A move ended a pose, but not a zone.

**Fix.** After a move, a zone excludes the robot only once the record shows a change of zone in the new site. The index finds the last change, and
seals stand for the robot only if that is certainly after the move.

**Cost.** A robot that names the same zone in both sites, or names its new zone before `cbb robot move`, is located by its poses or is `unlocated`
until its next zone.

**Tests.** `zone_from_before_a_move_excludes_no_robot`, `zone_of_the_old_site_excludes_no_moved_robot`, and the vector `moved-zones`.
