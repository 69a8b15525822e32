# Delete markers stopped archiving after a day

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** In a versioned SeaweedFS bucket, each comparison with the archive took longer, until it exceeded its 10 s. Nothing was
archived, and after a restart no registry was confirmed.

**Cause.** The leader replaces a file in `positions/` every 10 s, and each listing passed over all of their delete markers. `control/`,
`uploads/` and the staged files of tables grew in the same way.

**Fix.** Those directories move to a new generation after 256 deletions; see [the decision](../../decisions/archive-generations.md). A
bucket that is already full of markers is listed once, by a task without that timeout.

**Cost.** One or two more `HEAD` requests for each write and listing of those files. An earlier release does not find the files in
`generations/`. The listings of `objects/`, `parity/` and `cases/` are unchanged.

**Test.** `history/generations.rs`.
