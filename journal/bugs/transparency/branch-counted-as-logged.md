# A branch at the sequences of a deleted one was never logged

**Found by** the deterministic simulation, as K64, and traced in seed 723 of 06095740.

**Symptom.** After a rollback, a restore and every import, each export with a forked robot failed to verify with the witness, for good.

**Cause.** A tree lists how many branches it has logged at each sequence, and the builder logs what a replica holds beyond that number. The restored log had the leaves of a branch that retention had
deleted in the lost history. An import brings no tombstone, so the replicas held only the robot's new branch at those sequences, and it counted as logged. An export asked for new leaves only where it had none at all,
or for a fork without a finding.

**Fix.** If an export has waited for the log, every proof is cosigned, and a range is still not proven, the export requests new leaves over that range. Its existing retry then gets them.

**Rejected on paper.** Listing the hash of each logged branch in a tree would let the builder notice this by itself, but changes a stored format.

**Cost.** Only an export that has failed its check does more work. Without witnesses nothing waits for the log, so such a range is not noticed, and `cbb verify` goes on listing it as not logged.

**Test.** `branch_at_the_sequences_of_a_deleted_one_is_witnessed`, which failed without the fix, as did the seed.
