# Audit entries were lost one disk at a time

**Found by.** An independent test of requests under faults, by a model.

**Symptom.** Replacing three disks in turn left 2 of 40 entries. Damage to each copy in turn lost a chain, although `cbb
scrub` ran in between.

**Cause.** One slow loop both verified and fetched copies, once per process. Neither `up`, `safe-to-stop` nor the scrub
knew of it.

**Fix.** Missing copies are fetched without a pause, and `up` and `safe-to-stop` wait for that. Copies are verified
hourly and by the scrub. A repair replaces only the prefix that it fetched.

**Cost.** A node with a new disk is up later, by the time to copy its chains.

**Test.** `node_with_a_new_disk_is_up_only_when_it_has_every_chain`, and
`scrub_repairs_each_copy_before_the_next_is_damaged`.
