# A rollback to before the archive's adoption was not checked

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** Nodes whose data directories were older than their `[archive]` acknowledged events and confirmed their registry, although the
archive had a later state. During its outage they also gave a new robot an id in use, whose events a restore then did not serve.

**Cause.** Each check was skipped if the local state had no `archive_id`, which is what such a rollback loses.

**Fix.** A node with a configured archive lists its states before any adoption. If the archive does not answer, the node needs other evidence,
on a confirmed state without an archive: the cluster has no robot, or a peer has evidence or runs without an archive.

**Cost.** After all nodes restart with an archive that has never worked, enrolments are refused and the registry is unconfirmed, until it works or
is removed from `node.toml`. Recording waits up to 5 s for it. A rolling restart has only that wait.

**Left as it is.** An unreachable archive cannot reveal a rollback to a state without robots, or one that also undid a peer's `[archive]`.

**Test.** The tests of `rollback_before_adoption.rs`.
