# An enrolment after a restore hid the events on a surviving disk

**Found by.** The author of the recovery from surviving disks, a model.

**Symptom.** A robot that was enrolled again before the surviving node had started got a new id, and its earlier events
stayed hidden.

**Cause.** Each node waited only for its own superseded state.

**Fix.** A restoration is complete once every member has committed what its disk knew, or is declared lost. Until then
new sites and robots are refused, with the names of the awaited nodes. Moving the records to the new id was rejected on
paper: it adds a chain before those of a roster that is already logged, which verifiers reject as backdating. So if a
node returns after it was declared lost, such a robot's earlier events stay hidden, and a `recorder_loss` finding says
so.

**Cost.** After a restore, enrolments need every node started or declared lost. Until then answers have an unconfirmed
registry, since a tester once saw one omit such a robot without a word.

**Test.** `enrolment_after_a_restore_waits_for_the_disk_that_may_know_the_robot`, and
`names_a_robot_whose_name_was_enrolled_again`.
