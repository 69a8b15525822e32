# The last registered chain was taken as the current one

**Found by.** An independent test of the robot's libraries, by a model.

**Symptom.** A healthy robot stayed `not_sealed` after the old computer's chain was salvaged, and `gap` after two chains were
uploaded together.

**Cause.** The order of registration is not the order of recording.

**Fix.** The genesis entries order the chains, and a chain that only a revoked key has signed replaces none. The registry
cannot be reordered, because logged rosters bind its order.

**Cost.** A query reads the genesis records of a robot with more than two chains.

**Test.** `coverage_follows_the_order_of_chains_and_needs_a_quorum`, and the vector `chain-coverage`.
