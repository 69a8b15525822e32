# An unconfirmed clock dated a new chain

**Found by.** An independent test of the write path, by a model.

**Symptom.** A robot with a wiped spool connected while no two clocks agreed. The window of its lost events was
`covered`, or every later one was `not_sealed`.

**Cause.** The time of a chain's registration ends its predecessor's missing span, and it fell back to the machine's
clock.

**Fix.** A chain stays pending until the time is confirmed. Meanwhile its events are saved and listed, and the old
chain's span has no end.

**Cost.** Such a robot is incomplete until two clocks agree.

**Test.** `chain_that_starts_without_a_confirmed_time_hides_no_lost_span`.
