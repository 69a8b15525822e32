# A robot that was enrolled again kept its events on a returning node hidden

**Found by.** The author of the recovery from surviving disks, a model.

**Symptom.** After a restore, the only node that knew a robot was declared lost, and the robot was enrolled again. When the node
returned, its events of that robot were not served.

**Cause.** The store knows streams by robot id, and the enrolment gave a new one.

**Fix.** The returning node finds the new robot by its name and site, and merges the old one into it: the start of service, chains in
the order of their registration, keys and findings. If the two share no key and no chain, the old keys are revoked, as by a replacement. It then
saves the records under the new id on a quorum, with their receipts, and removes its originals. Its superseded state stays until then, so a
restart repeats the work.

The first fix moved only a chain that both robots had, because verifiers reject a chain before those of a logged roster. That overlooked that
an export takes a later roster if the first one disagrees with the registry. A retired robot with another name for the old chains was rejected
on paper: `--robot` and holds would miss it, and a key can belong to only one robot.

**Cost.** The Raft command `MergeRobotHistory`. The moved events can be labelled `late_witness`. If a chain is added, new exports of
windows before the node's return can be labelled `late_roster`.

**Still open.** Merging across sites and names was built, and withdrawn after a test by a model. A namesake at another site took over the
robot and its payloads; entries from before the enrolment left the site whose hold kept them; and a genesis entry with the old name failed
every query. `known_issue_node_that_was_declared_lost_hides_the_events_of_another_site` shows it. Fixed locations are not merged.

**Test.** The three `node_that_was_declared_lost_returns_the_events_of_*`, and
`robot_that_was_enrolled_again_takes_over_its_old_chains_keys_and_findings`.
