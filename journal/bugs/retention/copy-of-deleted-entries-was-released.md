# A copy of deleted entries was released as another branch

**Found by** the simulation (K116).

**Symptom.** A replica had a hot copy of deleted entries, and its expired payloads were served.

**Cause.** A pass releases the blocks of a fork that were stored before their sequences expired, because the store has compared them by hash. It took
"before" from its copy of the expiry set. But a tombstone can be older than that: another replica's pass, or a history that a rollback has lost, can have written it.
The store cannot compare a record with a tombstone, and keeps it on a branch of its own.

**Fix.** A pass releases nothing at the sequences of a tombstone whose clocks the block does not exceed, unless that block was released already. The log decides about those entries.

**Cost.** One search of the index for each block that a pass is about to release.

**Test.** `copy_of_deleted_entries_is_not_released_as_another_branch`, with and without a receipt. The simulation's seed could not be replayed, so it is an inference that it took this path.
