# The stream ignored a shard without a quorum

**Found by** an independent test of the core, by a model.

**Symptom.** A reader of a warehouse that was cut off reported no delay, and exited 0. A reader that started while a shard had one replica never got the collision that was acknowledged afterwards.

**Cause.** Only a shard with a new tree counted as delayed. A new cursor excluded every earlier receipt, and a receipt dates the first copy, not the acknowledgement.

**Fix.** Each selected shard without a quorum counts as delayed. A cursor that starts while there is such a shard has no bound on receipts, only its position in the log.

**Cost.** Such a stream can have events that were saved shortly before its start. A failure takes some seconds to be known, and a stream that starts within those has the bound.

**Test.** `reports_a_shard_without_a_quorum_and_delivers_what_it_saves_later`.
