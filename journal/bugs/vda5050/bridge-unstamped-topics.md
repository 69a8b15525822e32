# Two topics of version 3 were covered however late they were

**Found by.** A reading of the code, by a model.

**Symptom.** A delayed `zoneSet` or `responses` message was dated by its receipt.

**Cause.** The list of topics whose timestamp counts had only those of version 2.

**Fix.** Both are in that list, and are listed as sporadic.

**Cost.** None.

**Test.** `interval_reaches_back_to_the_timestamp`.
