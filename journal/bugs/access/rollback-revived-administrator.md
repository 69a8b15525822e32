# A rollback let a revoked administrator download every private key

**Found by.** A design review by a model, and then a test on real processes.

**Symptom.** A cluster with an archive revoked an administrator's token and was rolled back. In the open gap the token read events, downloaded a
backup, and created another administrator's token, which stayed valid after the imports had closed the gap.

**Cause.** An open gap exempts administrators, who must be able to end it. The nodes read the archive's later state, which had the revocation, and
took only its expiries.

**Fix.** A starting node reads the archive's later state before it authenticates anyone, and refuses the tokens and node keys that this state has
revoked. The check of the era commits that state's revocations of tokens and robots' keys, and its holds. Each such revocation also revokes the
tokens and keys that the credential has issued since. Until the archive has been read, a backup needs the node's own key, and a repeated join is
refused. The [decision](../../decisions/revocations-after-a-rollback.md) has the options.

**Cost.** Requests in a node's first 5 s wait for one listing of the archive. The revocation of an administrator's token, a node's removal and the
rotation of its key each write a copy of the state, and wait up to 3 s for it. After all voters have restarted during an outage of the archive,
`cbb backup` needs `--as-node`. There are two new commands in the Raft log.

**Test.** The end-to-end tests of `history::archived_state::revocations`, and `lost_revocations` of the control state.
