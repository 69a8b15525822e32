# A query of a robot was silent about another robot's missing orders

**Found by** an independent test on real processes, by a model.

**Symptom.** A controller had recorded an order whose `subjects` named the selected robot, and had not uploaded it. The query lacked it without a warning, and listed it later.

**Cause.** The result includes such events, but only the named robots had a coverage.

**Fix.** The index lookup, which already visits every robot of the site, states for each whether its window is stored. The caution `observers_incomplete` names the others. [An earlier fix](../../decisions/observer-coverage.md) evaluated them, and was withdrawn.

**Cost.** One byte in each direction for each robot, and [the index searches](../../decisions/observer-coverage.md#cost). A bundle lacks the warning, because its format has no field for it.

**Test.** `query_of_a_robot_names_an_observer_that_has_not_uploaded` and `query_of_a_robot_names_an_observer_only_in_the_window_of_its_loss`.
