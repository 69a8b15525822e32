# A lagging replica hid saved events

**Found by.** An independent test under overload, by a model.

**Symptom.** About 1 answer in 500 from a node that lagged omitted acknowledged events and said `not_sealed`.

**Cause.** A replica reads its ranges before its index. If a block arrived in between, the search needed only entries past
the reported head, and the coordinator concluded that it needed no tail.

**Fix.** The tail is needed if the search needs any entry from the reported head on.

**Test.** `search_that_saw_entries_past_its_ranges_needs_the_other_replica`.
