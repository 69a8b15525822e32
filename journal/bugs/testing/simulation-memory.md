# The deterministic simulation leaked 30 MB a seed

**Found by.** A run of 10,000 seeds.

**Symptom.** `cbb-dst` ran out of memory after about 1,000 seeds, so `scripts/simulate` started a process for every 100.

**Cause.** The mesh holds handlers that refer to the components, which refer to the mesh. `Node::shut_down` breaks that
cycle, and a run ended without calling it.

**Fix.** A run ends by stopping its nodes, and counts `leaked runs` if anything still refers to the simulated network. None
of 100 extended seeds did.

**Test.** `keeps_every_promise_in_seeds_0_to_9` fails if a run leaks.
