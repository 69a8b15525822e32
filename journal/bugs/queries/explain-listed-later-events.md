# An explanation listed later events as causes

**Found by.** An independent test that compared answers with the producers' own logs.

**Symptom.** After a restart of the agent, two programs' buffers entered the chain in another order. `cbb explain` listed events from seconds after the explained one, without a warning.

**Cause.** Only the relation of two events looked at an entry's stated delay.

**Fix.** An explanation names each listed ancestor that the delay of the event, or of a cited one, can reach back past. They stay listed, since a delay is only a bound.

**Test.** `names_an_ancestor_that_can_be_later_than_a_delayed_event`.
