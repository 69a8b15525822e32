# A fork whose branches share no sequence number

**Found by** a model's review of the code, and its independent tests of retention and search.

**Symptom.** A robot uploads live events ahead of its backlog, and then boots from an image that precedes that backlog. The new
branch lies in the hole, so no hash conflicts. There was no finding, search omitted a branch, retention dated new events by the
other branch's receipt and expired them, and holds lost their margin.

**Cause.** A fork had two definitions. `StreamIndex::has_branches` compared the clocks across each hole, but only the query's index
lookup called it. Everything else read `StreamStatus::is_forked`, which counted branch numbers.

**Fix.** Each stream keeps the clocks at the ends of its ranges (`range_clocks.rs`), and `Stream::is_forked` is the only definition.
A hole whose clocks cannot be read counts as forked. `find_fork` returns the two signed records, so the chain gets its finding.

**Cost.** About 500 bytes of memory per stream, a few map operations per record, and two index searches per hole at a start. Not measured.

**Test.** `fork_whose_branches_share_no_sequence_is_found_also_after_a_restart`.
