# A stream that started just after a loss of quorum skipped an event

**Found by** reading the code, and then shown on real processes.

**Symptom.** Two replicas of a shard had just failed, and the third had received an event. A stream that started then never delivered it, although it was acknowledged later.

**Cause.** A new cursor [excludes earlier receipts](stream-ignored-shards-without-a-quorum.md) unless a shard is known to lack its quorum, and a failure is known only after some seconds.

**Fix.** The node asks every shard for an empty read. Unless a quorum of each answers within 2 s, the cursor has no bound on receipts.

**Cost.** A stream without a cursor starts one round trip later, or 2 s later during such a failure. An event whose replicas return just before the start is still skipped, as one that was received before it.

**Test.** `stream_that_starts_before_a_loss_of_quorum_is_known_delivers_what_is_saved_later`.
