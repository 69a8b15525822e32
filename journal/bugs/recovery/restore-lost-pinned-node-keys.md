# A robot cannot upload after a restore that lost the keys it pins

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** All node keys were rotated after the backup, a robot was enrolled, and every node was lost. The archive returned
the robot, but it refused every restored node.

**Cause.** A robot pins its replicas' keys. Their private halves were only in the lost identity files.

**Fix.** None. As a workaround, the operator gives the robot the new keys, by repeating its enrolment in the same directory or by editing `robot.toml`. It then
uploads its spool on the same chain. That needed no new code, but no page had the steps and no test followed them.

No node can do this for the robot: without a pinned key, a restored node and an impostor present the same evidence. cabca3b0 wrote each
node's keys to the archive. That was undone: whoever controlled one node could read every node's key, also after a rotation, and so sign
the others' audit entries and beacons. The rotation asks for a new backup, which prevents the case.

**Test.** `robot_that_pins_only_lost_node_keys_uploads_its_spool_once_it_has_the_new_keys` and
`known_issue_robot_that_pins_only_later_node_keys_uploads_after_a_total_loss`.
