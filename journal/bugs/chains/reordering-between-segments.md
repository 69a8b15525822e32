# A reordering between two segments

**Found by** an independent test of the write path, by a model.

**Symptom.** Sealed entries of boot 2 after entries of boot 5 gave no finding if a segment ended between them.

**Cause.** The order of the clocks was checked only inside a segment.

**Fix.** The store compares a block's clocks with those at the ends of the ranges that it joins, and the comparison of replicas reports
`invalid_segment` with both seals. Either segment can arrive first and is valid by itself, so both stay saved. The position is kept
in memory only: the finding is missed if every replica that stored the pair restarts within one comparison interval.

**Test.** `reordering_between_two_records_is_found_in_either_order_of_arrival`.
