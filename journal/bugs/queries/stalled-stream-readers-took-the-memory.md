# Readers of the event stream that did not read took gigabytes

**Found by.** A test of the system's limits on real processes, by a model.

**Symptom.** With `memory_mib = 1024`, six sites with one event of 7 MB each, and 64 readers that read nothing, the node's peak was 4,236 MiB.

**Cause.** A batch took at least one segment of each of up to 128 shards. Its JSON stayed on the heap, outside `query.memory_mib`, and
nothing limited how many readers loaded segments at once.

**Fix.** Large segments may add 8 MiB to a batch, and further shards come first in the next one. The JSON is in the memory of queries,
and so continues in spill files. A pool limits the segments that all streams decode at once. The peak is now 457 MiB. The
[decision](../../decisions/event-stream.md#memory) has the options.

**Cost.** A postponed shard is scanned again. Stalled readers can make queries spill earlier.

**Test.** `large_events_of_many_shards_take_several_batches`, `batches_of_stalled_readers_are_spilled_until_their_connections_close`.
