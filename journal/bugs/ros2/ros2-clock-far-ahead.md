# The ROS 2 node ignored a clock that was far ahead

**Found by.** A reading of the code, by a model.

**Symptom.** Answers stated a `max_transit_ms` that such a clock can exceed unnoticed.

**Cause.** The node checked only timestamps that were too old.

**Fix.** It withdraws the bound, as the bridge does, through the new command `withdraw_transit_bound`.

**Cost.** None.

**Test.** `test_clock_within_the_bound_is_covered[far-ahead]`.
