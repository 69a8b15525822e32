# An erasure of an area deleted the backlog of a distant robot

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** A robot that was parked 500 m away and offline lost all 151 frames of the window when it reconnected.

**Cause.** The robot uploaded the window first. Across the hole after its last pose it was `unlocated`, and so selected. The leader evaluated that partial upload.

**Fix.** While a chain has a hole that can be filled, a result is erased only if its own time and an entry in the area prove it.
The others stay withheld until the hole is filled or lost, and the report counts them ([decision](../../decisions/erasure.md#results-across-a-hole)).

**Cost.** An evaluation with results asks the replicas for their ranges twice. A robot that never returns keeps its undecided payloads until an operator names it.

**Test.** `keeps_the_payloads_of_a_robot_whose_backlog_shows_it_outside_the_area` and `erases_the_payloads_of_a_robot_whose_backlog_shows_it_inside_the_area`.
