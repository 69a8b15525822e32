# Half of a split shard left its payloads on its former nodes

**Found by.** An independent test of clients' requests under faults, by a model.

**Symptom.** Without an archive, a compacted shard was split, and one half moved away. Retention expired its payloads elsewhere. After it moved back, the node served all 20 again.

**Cause.** Both halves shared a private object. It stayed for the remaining half, no pass rewrote it for the other, and the catalogue's next import found it.

**Fix.** A retention pass copies the remaining extents out of such an object. The object is deleted, as before, only once the index no longer refers to it. That costs one more copy after a split.

**Test.** `private_object_keeps_nothing_of_a_split_shard_that_has_left`.
