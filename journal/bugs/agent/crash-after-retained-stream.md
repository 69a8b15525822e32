# One crash uncovered a whole stream of retained events

**Found by.** An independent test of the agent, by a model

**Symptom.** With a retained event during every sync, a kill made the whole saved stream `overflow`.

**Cause.** [The pending loss](input-lost-in-crash.md) kept its oldest start for as long as its newest entry was not durable.

**Fix.** Only the newest retained event is kept. Earlier lost ones lie in the span of the unclean restart.

**Test.** `pending_loss_starts_at_the_newest_retained_event`.
