# An expired window before a fork had a `fork` span on some routes

**Found by.** Extended seed 50152 of the deterministic simulation, at 037be68a.

**Symptom.** Two routes differed in a `fork` span, 10 s before that fork.

**Cause.** The span starts at the last loaded common entry. All before the window's end had expired, and replicas differed in whether they read a later one.

**Fix.** The lookup reads the last common entry if the window has a tombstone before it.

**Test.** `expired_window_before_a_fork_is_not_forked`.
