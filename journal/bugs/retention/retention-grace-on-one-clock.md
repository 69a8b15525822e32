# One clock cancelled the grace period of a rule

**Found by.** An independent test of the core, by a model.

**Symptom.** While no two clocks agreed, `retention set` on a node that was 30 days slow exited 0. The next scheduled pass
deleted 50 of 50 payloads.

**Cause.** The request fell back to the node's own clock.

**Fix.** It needs the confirmed time, like every other dated change.

**Test.** `rule_is_refused_without_a_confirmed_time`.

**Cost.** Status 503 while no two clocks agree.
