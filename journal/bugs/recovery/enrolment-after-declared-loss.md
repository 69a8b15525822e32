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

A first merge across sites and names was withdrawn after a test by a model. The second answers each of its three failures:

| Failure | Rule now |
|---|---|
| A namesake at another site took over the robot and its payloads | The two must share a key, or the new one must be in the old one's last site. The enrolment becomes a move, and must not be dated before the restore |
| Entries from before the enrolment left the site whose hold kept them | Each such hold is copied to the old sites, for that robot |
| A genesis entry with the old name failed every query | Robots with different names are never merged |

Fixed locations are merged too, and the last one ends at the next move. A robot that cannot be merged gets a placeholder in its old sites,
without keys or chains, so that every query, search and bundle names it as incomplete. It has a new id, so nothing reads the old records under it.

**Cost.** Four Raft commands. The moved events can be labelled `late_witness`. If a chain, a site or a location is added, new exports of
windows before the node's return can be labelled `late_roster`.

**Still open.** The events of a robot whose name or key now belongs to another robot are not served. Its genesis entry fixes both, and the
registry, rosters and bundles allow each only once.

**Test.** The four `node_that_was_declared_lost_returns_the_events_of_*`, `answers_name_a_robot_whose_name_another_site_has_taken_after_a_restore`,
the last three tests of `superseded.rs` in `cbb-control-state`, and `known_issue_namesake_at_another_site_hides_the_events_of_a_lost_node`.
