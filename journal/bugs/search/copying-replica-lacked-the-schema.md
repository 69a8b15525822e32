# A search blamed the payloads for a schema that its replica lacked

**Found by** an independent test of the core, by a model.

**Symptom.** During a drain, a count of 8 to 10 ROS matches was 0, with the warning `payloads_undecodable`.

**Cause.** A replica ran a task if it held its range, and read the schemas from its own store.

**Fix.** A task names the earlier entries that the quorum holds. If it needs fields or retained values, a replica that lacks some of them refuses it.

**Cost.** A copying replica takes no such task until it has the start of the chain.

**Test.** `tasks_have_each_needed_entry_once_and_the_heads_of_its_ranges` checks the tasks. No test of the repository forces a copy to pause before a schema.
