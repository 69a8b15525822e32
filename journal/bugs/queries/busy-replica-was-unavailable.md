# A busy replica counted as unavailable

**Found by.** A run with 60,000 robots, whose audit read one large site from 40 machines at once. The cause is from reading the code; that run kept no log of it.

**Symptom.** Answers named robots `replicas_unavailable` although no node was down.

**Cause.** A read had a fixed timeout of 10 s, which included its wait in the replica's queue. For a node that the failure detector had reported, as it can an overloaded one, the timeout was 0.5 s.

**Fix.** In the middle of each timeout, `call_replica` asks the replica whether a read that had waited a second has recently got its turn. If so, the timeout starts again, for up to 10 minutes.
Any reply gives a reported node the 10 s of a live one. A replica whose reads hang grants no turn, and so still counts as unavailable after 10 s.

A refusal with a retry time was rejected: it discards the query's work and its position in the queue, when both are scarce.

**Cost.** One small message for each read that takes over 5 s. The node protocol changes.

**Test.** `answer_waits_for_busy_replicas_and_names_only_stuck_ones_as_unavailable`.
