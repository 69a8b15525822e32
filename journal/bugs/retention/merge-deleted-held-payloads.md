# The runbook's merge after a rollback deleted held payloads

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** A rollback lost a hold, and retention deleted the incident. The current directories still had it, but after the
runbook's merge all 50 payloads were `expired`.

**Cause.** The procedure left every node with its rolled-back store. An expired entry counts as held, so nothing fetched the payloads.

**Fix.** Each node gets its current store back before the next one is exchanged. The rolled-back stores then only add what the
current ones lack. Fetching payloads for expired entries instead would undo every retention pass that one replica has missed.

**Cost.** Two restarts of each node instead of one.

**Test.** `return_to_the_current_directories_merges_the_events_of_an_undetected_rollback`.
It failed once on a loaded machine, because it exchanged only `store`, and the slow pass had moved an event to `cold`. It now forces
that move, and exchanges both, as the runbook says.
