# A restart made an isolated node accept revoked tokens again

**Found by.** Admitted in [token-revocation.md](../../decisions/token-revocation.md), and reproduced by an independent test under
faults, by a model.

**Symptom.** A cut-off node that had passed `isolation_s`, or had heard of a revocation from a peer, accepted the token
after a restart.

**Cause.** Both facts were only in memory.

**Fix.** The node saves them in `revocations.json`. Its isolation is the longer of its run time without a leader, which
no wrong clock shortens, and the wall time since its last leader, which counts downtime. An unreadable file counts as an
unbounded isolation. Within the limit, a node that has heard nothing still cannot tell a revoked token from a valid one.

**Cost.** One small write a minute. Nodes that were off for over a day accept no token until they have a leader; a
node's own key and a login still work.

**Test.** `restart_does_not_reset_the_isolation_of_a_node`, and
`node_that_reaches_no_voter_learns_of_a_revocation_from_another_node_and_remembers_it`.
