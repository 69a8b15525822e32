# A held citation changed from `lost_tail` to `expired`

**Found by.** The promise check, with seed 406, on fb4b1f94.

**Symptom.** After a retention pass, a held event was unchanged, but its citation of an entry that was never saved was `expired`. It was seen once.

**Cause.** Not traced. Probably the hold keeps nothing of a citation without a target, so the entries that proved the lost tail were deleted.

**Fix.** None.

**Test.** `check_holds_keep_their_answers`, by chance.

**Later.** [The expiry set](../../decisions/expiry-set.md) has ended what is open here, and its expected-failure tests are ordinary tests under new names.
