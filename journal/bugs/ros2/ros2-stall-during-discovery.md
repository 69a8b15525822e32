# A new publisher's messages from just before a stall were missing in a covered span

**Found by.** An independent test of the clients and connectors, by a model.

**Symptom.** It was seen once, on a loaded machine, with four messages and a stall of 3 s.

**Cause.** Probably this: the 3 s of a discovery were counted back from the end of the stall.

**Fix.** A stall is declared from 3 s before its start.

**Test.** `test_stall_includes_the_discovery_that_it_interrupted`.
