# Only a scoped user gets `retained_unconfirmed`

**Found by.** An independent test of the fixes of scopes and losses, by a model.

**Symptom.** It needed a wiped spool, an unanchored boot, two moves and a crash.

**Cause.** Not traced.

**Fix.** None yet.

**Test.** None.
