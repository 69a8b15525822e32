# After a slow sync, the agent answered a loss before it was durable

**Found by.** A review of [an earlier fix](declaration-lost-before-reboot.md), by a model.

**Symptom.** With syncs of 500 ms, the second of two late events was answered at once. A power cut then left its time covered.

**Cause.** A connection read no input while it waited for a sync, which made that input late and demanded the next sync. To end
that cycle, the agent waited for no loss for 2 s after a sync of over 250 ms.

**Fix.** The connection executes input during the sync, and holds only the responses. If that input declares another loss, its
responses wait for the next sync. The exemption is gone.

**Cost.** Up to 4 MiB of responses for each connection, beyond which input waits. A stall of 2 s still ends the wait, so that
failed flash blocks no producer.

**Test.** `executes_input_during_a_slow_sync_and_answers_only_durable_declarations`.
