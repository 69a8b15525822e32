# One robot's export blocked a node's queries for minutes

**Found by.** An independent test of overload and extreme input, by a model.

**Symptom.** With 4,000 retained entries in separate segments, or 3,000 holes, an export ran for minutes, also after its
connection had closed. Two of them delayed a one-event query of another site by 269 s.

**Cause.** For each run, `raise_receipts` matched every leaf against every run of the stream, in one job.

**Fix.** It matches the leaves once for each stream. An export of 6,000 runs took 2.7 s in a development build on a loaded machine.

**Cost.** None. The step is still quadratic, and a started job cannot be cancelled.

**Test.** `exports_a_chain_with_thousands_of_holes`.
