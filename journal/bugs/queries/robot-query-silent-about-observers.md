# A query of a robot was silent about another robot's missing orders

**Found by** an independent test on real processes, by a model.

**Symptom.** A controller had recorded an order whose `subjects` named the selected robot, and had not uploaded it. The query lacked it without a warning, and listed it later.

**Cause.** The result includes such events, but only the named robots had a coverage.

**A fix that was withdrawn** (ecddc66c). Before the query, the node runs the search's coverage check for the site's other robots. The caution `observers_incomplete` names the incomplete ones. It is no `incomplete` warning, because any robot that is switched off would then fail every `--require-complete`. Checking only the robots that have used subjects before was rejected: the first order can be the missing one.

**Cost.** A query or export with `--robot` starts one round trip later, and evaluates the end of each other robot whose index shows no unbroken run. In a site of 400 robots at 20 events a second, the median of nine queries of one robot rose from 102 to 109 ms
to 143 to 159 ms. With every robot unsealed, it rose from 80 to 103 ms to 375 to 381 ms. These are three alternating runs of test builds on a loaded machine, and the
later build had other changes too. A bundle lacks the warning, because its format has no field for it.

At [full size](../../measurements/where-the-time-goes.md#a-fix-that-was-withdrawn), it made exports by robot two to four times as slow in a storm, so the bug is open again (K81).
A cheaper check could name the robots from the index and the declared backlogs alone, without an evaluation. That is not built.

**Test.** `known_issue_query_of_a_robot_names_an_observer_that_has_not_uploaded`.
