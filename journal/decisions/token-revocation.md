# Revocation on a stale node

**Problem.** A node asked its peers for revocations only if it believed that it had no leader. After a pause, one
buffered heartbeat restores that belief before the missed entries are applied. In that moment it accepted a revoked
administrator's token, and gave out a backup and a new token: 4 of 12 tries on a loaded machine. Creating a token did
confirm the state, but never looked at the caller's token again.

| Option | Verdict |
|---|---|
| Detect pauses by a gap in the clock | A slow disk or link makes a node just as stale |
| A linearizable read through the leader for each request | Every request stalls while a leader is paused or elected |
| A lease that a revocation waits out | Needs bounded clock rates, and delays every revocation while a node is down |
| Acknowledge a revocation once a majority of voters has applied it, and ask a majority for each request | Chosen. One round trip, without a leader |

Reads must continue without a majority, and a cut-off node cannot tell that case from its own partition. So it answers
reads after 2 s, and for the next 10 s after 200 ms. A backup cannot be taken back, so it then needs the node's own key.
Allowing it when the peers refuse connections was rejected: they may have revoked the token before they died.
`declare-lost` still takes a token, because it is the documented way out of that very state.

A client can also send its headers before the revocation and its body after it. Every act is audited first, so that is
where the credential is checked again.

A pause does not reproduce the fault reliably. The test gives a follower a full disk, with which it hears its leader and
applies nothing for as long as the test likes.

**A node that reaches no voter** accepted a revoked token for reads even if it could reach a node that knew better. Refusing all reads
there was rejected, because a cut-off warehouse must keep answering. It now also asks the other nodes once the voters have been silent for
100 ms, which costs nothing in a healthy cluster, and remembers what it learns. What remains is a group of nodes of which none has heard of
the revocation; no protocol can tell that from a valid token.
