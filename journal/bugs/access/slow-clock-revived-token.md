# A slow clock revived an expired token

**Found by.** A review of the use of the confirmed time, by a model.

**Symptom.** A node that restarted alone with its clock set back accepted a token that it had refused before.

**Cause.** The last confirmed time was kept only in memory.

**Fix.** The node saves it with its revocations, once a minute, and carries it along the monotonic clock after a
restart. Credentials expire by the later of that time and its clock. Nothing tells a lone node for how long it was
stopped, so a token that expired meanwhile works for at most that long, and never beyond the isolation limit. Refusing
all tokens would stop the last replica's answers.

**Cost.** One more optional field in `revocations.json`.

**Test.** `token_stays_expired_on_a_node_that_restarts_alone_with_a_slow_clock`.
