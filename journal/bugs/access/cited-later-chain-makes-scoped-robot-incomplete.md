# A cited chain of the next site made a scoped robot incomplete

**Found by.** An independent test of the fix in [wiped-chain-discloses-next-site.md](wiped-chain-discloses-next-site.md), by a model.

**Symptom.** A robot moved and began a chain at its next site, which an event of the window cited. A scoped query and its bundle called
the covered robot `backlog_pending`.

**Cause.** Scope trimming removed the chain, and the context then loaded only the cited segment. The hole before that had no lower bound.

**Fix.** A robot keeps its untrimmed evidence. When a segment of a removed stream is added, that evidence is trimmed again with the stream kept,
and the result is added if it changes a missing span, the location or an interval.

Rejected: keeping every chain that a loaded entry cites. Later rounds of context cite more, and a chain that cites itself would never be removed.

**Cost.** A scoped bundle that cites such a chain can also have the headers of its first segment. Uncited chains stay out unless they date it.

**Test.** `scoped_robot_stays_covered_if_a_chain_of_its_next_site_is_cited`.
