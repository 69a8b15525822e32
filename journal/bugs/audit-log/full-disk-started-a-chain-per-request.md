# A full disk started an audit chain for each request

**Found by.** A test of a suspicion from a code review, on real processes, by a model.

**Symptom.** 40 queries to a node with a full disk started 40 chains. The control state keeps the head of each chain for ever.

**Cause.** After a failed write the local file's contents are unknown, so the writer abandoned its chain.

**Fix.** The chain continues on the peers. After a failed local write, the next one replaces the whole file.

**Cost.** While the disk fails, each batch tries to write up to 1 MiB. The entry of a request that no node could store is stored later with its chain.

**Test.** `node_with_a_full_disk_continues_one_chain_and_stores_it_afterwards`.
