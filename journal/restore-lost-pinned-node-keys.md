# A robot cannot upload after a restore that lost the keys it pins

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** All node keys were rotated after the backup, a robot was enrolled, and every node was lost. The archive returned
the robot, but it refused every restored node.

**Cause.** A robot pins its replicas' keys. Their private halves were only in the lost identity files.

**Fix.** None. cabca3b0 wrote each node's keys to the archive, and the robot uploaded. That was undone: whoever controlled
one node could read every node's key, also after a rotation, and so sign the others' audit entries and beacons. Robots that
pin former keys would trust a leaked one. The rotation asks for a new backup, which prevents this, and the robot's spool can
be salvaged.

**Test.** `known_issue_robot_that_pins_only_later_node_keys_uploads_after_a_total_loss`.
