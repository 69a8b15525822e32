# Logging a chain with thousands of holes held a node's threads

**Found by.** `exports_a_chain_with_thousands_of_holes`, on a loaded machine.

**Symptom.** While three nodes logged 6,000 runs, none answered a health check for 5 s.

**Cause.** The log reads the metadata of each run, and each read checked the clocks across every hole with two searches of a B-tree.
Recent metadata is in memory, so the loop never yielded its thread.

**Fix.** The check walks the holes and the clocks together, and the loop yields.

The log now also reads the metadata of all runs in pages, and the searches for their seals share a snapshot of the stream. Each search still
passes over the blocks that are in no index yet, and an export still compares each run with the others. In one further run each, the test took 45 s of CPU
before this change, and 12 s afterwards.

**Cost.** None. In one run each, the test's processes took 79 s of user time before, under `perf`, and 17 s afterwards.

**Test.** No test measures speed. The tests of forks across a hole cover the check.
