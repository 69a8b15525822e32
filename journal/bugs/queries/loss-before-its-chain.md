# A new chain's loss left the earlier chain covered

**Found by** an independent test of the clients, by a model.

**How it showed.** After `enroll --replace`, a late event declared its loss. The window of its true time was covered, and lacked it.

**Cause.** No missing span of a chain began before the chain's start.

**Fix.** A loss of a bounded age reaches back as far as that age. One of an unknown age still ends at the chain's start, or it would make the robot's
whole history incomplete.

**Tests.** `loss_reaches_before_its_chain_as_far_as_its_age` and the vector `new-chain-losses`.
