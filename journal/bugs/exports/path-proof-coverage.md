# A path proof, or an unconfirmed answer, was exported as complete

**Found by.** An independent test of the workbench, by a model; the search and the trace by reading the other consumers of a
path proof.

**Symptom.** The Parquet, MCAP and Perfetto files of a path proof had a coverage without a site and with a window in 1970,
and the trace said "Coverage: complete". A trace also said so with an unconfirmed registry or a misspelt type. `cbb search
--bundle` found none of a path's steps, with `incomplete: false`.

**Cause.** A path has no selection, and its empty summary was taken as a complete one. The trace had its own rule for
"complete".

**Fix.** `cbb.coverage` is `null` for a path, and its trace starts at its first step. The trace uses the caveats of the page
and the report. A search of a path proof is refused.

**Test.** `finds_hash_path_through_another_robot`.
