# A shard that moved back lost its events

**Found by** an independent test of shard moves under disk faults, by a model.

**How it showed.** A shard moved from three nodes to three others. One sync stalled on each former replica while it
removed the shard's data, and the shard moved back meanwhile. All acknowledged events vanished. If the stall came one
removal earlier, the shard's log records vanished instead.

**Cause.** The store lists a robot's ranges until their removal is committed. Recovery and adoption compared against
those ranges, found nothing missing and reported a complete copy, so the second replica set removed its data too.

**Fix.** Every fetch from an inventory first waits for the removal of its robots, and an inventory leaves out a robot that
is being removed. A replica now confirms an adoption only if it is in the caller's epoch before and after the fetch:
otherwise it could start its own removal in between. The hand-off is the only deletion in repair.

**Cost.** A shard that moves back is copied only after the stalled removal ends. The adoption request has two more fields.

**Test.** `shard_that_moves_back_during_its_removal_keeps_its_events`.
