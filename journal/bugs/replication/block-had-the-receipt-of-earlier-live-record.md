# The stream skipped backlog on a replica that got it by repair

**Found by.** An independent test of the stream beside a restarted node.

**Symptom.** A reader got none of 20 acknowledged events from one node, with status 0. The same cursor gave all 20 on each other node.

**Cause.** A repair wrote a robot's backlog and the live records after it in one batch, and the store joined them to one block. A block has the receipt of its last record, which here was the
earlier one. The stream skipped the block as received before the reader's start. Retention would also have aged that backlog from the earlier time.

**Fix.** No record joins a block that has a later receipt, in bulk writes and in the memtable. The archive's codec already had that rule.

**Cost.** One more index entry wherever receipts go backwards. A block that an earlier release has joined keeps its receipt until it is archived.

**Test.** `block_is_not_received_before_any_of_its_records`.
