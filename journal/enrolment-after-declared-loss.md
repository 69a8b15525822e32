# A robot that was enrolled again kept its events on a returning node hidden

**Found by.** The author of the recovery from surviving disks, a model.

**Symptom.** After a restore, the only node that knew a robot was declared lost, and the robot was enrolled again. When the node
returned, its events of that robot were not served.

**Cause.** The store knows streams by robot id, and the enrolment gave a new one.

**Fix.** Moving the records had been rejected, because it adds a chain before those of a logged roster. But a robot that is enrolled from
its own directory keeps its chain, so nothing is added. The returning node registers the robot's old keys, saves the records of that chain
under the new id on a quorum, with their receipts, and then removes its originals. Its superseded state stays until then, so a restart
repeats the work.

**Cost.** The moved events are logged only after the node's return, so they can be labelled `late_witness`.

**Still open.** Another chain of the robot cannot be moved; both options were rejected on paper. Verifiers reject it before the logged
chains. After them it would count as the robot's latest chain in every later window. A robot that had another site is not moved either,
because events from before an enrolment belong to the enrolment's site. Both cases keep their finding, and
`enrolment_hides_events_of_lost_node` in `known-issues/` shows the first.

**Test.** `node_that_was_declared_lost_returns_the_events_of_a_robot_that_was_enrolled_again` and
`only_a_robot_with_the_same_chain_and_site_takes_over_the_old_keys`.
