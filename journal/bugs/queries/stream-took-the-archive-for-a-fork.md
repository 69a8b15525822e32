# The stream took the archive's branch for a fork's leaf

**Found by** an independent test of the core, by a model.

**Symptom.** A reader of a copying replica got 0 of 20 collisions of a robot that had booted from an old image.

**Cause.** The scan omitted the check of the leaf's last hash if the archive had its sequences.

**Fix.** The hash is checked if the chain has a fork finding. Without the check, only an up-to-date replica completes a leaf.

**Cost.** A read from the archive for each archived leaf of a forked chain.

**Test.** `copying_replica_does_not_take_the_archive_for_the_leaf`.
