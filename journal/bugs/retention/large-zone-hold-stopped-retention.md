# One hold stopped the retention of the fleet

**Found by.** A test at the limits, by a model.

**Symptom.** With a hold of one second of one zone, in a site of 1,300 robots, every pass failed with `the result is too large`.

**Cause.** The evaluation halved only its window, and a query reads whole segments of each robot. Any hold's error failed the whole plan.

**Fix.** A slice of up to 10 s is halved by robots, and one that cannot be divided may spill. A hold that still fails keeps every entry
before its end and the later headers of its site. `cbb status` names it, and all other work continues.

**Cost.** After a passing failure, the entries before that hold's end stay until the next daily pass.

**Test.** `zone_hold_is_evaluated_although_one_segment_of_each_robot_exceeds_the_memory_limit` and
`hold_that_cannot_be_evaluated_keeps_earlier_events_and_stops_no_later_expiry`.
