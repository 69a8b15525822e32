# One robot's stranded branch made the bundles of its site unverifiable

**Found by.** A design review by a model, and then a test on real processes.

**Symptom.** A host with the nodes and a controller returned to a snapshot, and the later disks were gone. The witness had read the controller's lost
run. Exports of the site then failed to verify, because "its history was rewritten", and no `fork` was reported.

**Cause.** A verifier accepts a leaf with another hash only for a chain with a fork. Only a replica that holds both branches reported one.

**Fix.** An export that does not verify looks for leaves that its entries contradict. It commits a `fork` finding from the first such leaf, requests
leaves for the surviving branch, and starts again. The robot is then incomplete, and the others verify. The finding blames nobody, since the recorder
has only one of the two seals. The verifiers are unchanged.

**Cost.** Queries call the robot covered until the first such export. A witness that reads the leaves and lies can now make a robot incomplete, where
it could make the bundle unverifiable before.

**Test.** `branch_that_only_the_witness_has_read_makes_only_its_robot_incomplete`.
