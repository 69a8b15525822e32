# A longer rule made expired citations `resolved`

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** After a rule had been raised, a large query and its bundle called a citation of a deleted entry `resolved`, and a small query
`expired`.

**Cause.** A large query trusted the stitcher's earlier verdicts unless its window was near an estimate of the deleted time, which came from
the present rule. A recent window that cited an old entry had the same fault.

**Fix.** Each confirmed target is looked up in the expiry set, and the estimate is gone.

**Test.** `citation_that_a_replica_has_confirmed_stays_expired_under_a_longer_rule`.
