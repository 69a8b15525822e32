# A robot could not upload after a restore that lost the keys it pins

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** All node keys were rotated after the backup, a robot was enrolled, and every node was lost. The archive returned
the robot, but it refused every restored node.

**Cause.** A robot pins its replicas' keys. Their private halves were only in the lost identity files.

**Fix.** Each node writes its keys to the archive, and `cbb restore` reads those that the backup lacks. They are also masked
with the first API authority's key, so a data disk and the archive together still reveal none. The cost: whoever has a node's
identity file and its control state, and can read the archive, can read every node's key, also after a rotation. Two options
were rejected. Robots that pin former keys would trust a leaked one, and a new field of the control state would need a third
version of its format. Without an archive the robot must be enrolled again in any case.

**Test.** `robot_that_pins_only_later_node_keys_uploads_after_a_total_loss`.
