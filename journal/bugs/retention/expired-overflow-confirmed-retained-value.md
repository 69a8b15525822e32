# Retention removed the caveat of a retained value

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** A robot dropped events after it had recorded a retained `speed_limit`. Once the overflow entry had expired,
answers and bundles listed the value without `retained_unconfirmed`, also under a hold.

**Cause.** The search looked for the flag of an overflow, which a tombstone does not keep.

**Fix.** It also looks for the overflow's types, which the tombstones of every release have. Calling every tombstone a
discontinuity would have put the caveat on every old map.

**Test.** `retained_value_stays_unconfirmed_after_the_overflow_has_expired`.

**Cost.** None.
