# An observed event after the window selected a robot only in its bundle

**Found by** an independent test of the clients, by a model.

**How it showed.** A query called a robot `elsewhere`, and the bundle of the same selection selected it.

**Cause.** Any loaded `observed` entry with a subject made the robot a bridge, whose vehicles can be unknown. An export reads on to the end of a leaf,
and so loaded such an entry where the query did not.

**Fix.** No vehicle's track starts later than the first entry after the window, which every route reads.

**Tests.** `vehicle_that_is_first_observed_after_the_window_selects_no_robot` and the vector `late-vehicles`.
