# The audit log named a gap for entries that a peer had

**Found by.** Continuous integration, in one run.

**Symptom.** `cbb audit` exited 3 for ever if a node got an empty disk about a second after its first peers had joined, although every entry was listed.

**Cause.** The founding node's first entries have one copy. Its observers vouched for it only once those were committed, which takes up to 2 s longer than copying them.

**Fix.** An observer also vouches for entries that it has on its own disk.

**Test.** `builds_a_cluster_from_init_and_one_use_join_tokens` failed in 2 of 60 runs on a loaded machine, and in none of 200 with the fix. No test forces the order.
