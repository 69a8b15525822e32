# The third copy goes to a used failure domain while no other one has a node

**Problem.** With three failure domains and one of them down, every shard stayed on two disks for the whole outage. The planner
looked only for a node in a domain that the other two replicas lacked, and the control state refused any other replica set.
One more disk failure then left a single copy, and one more stopped node ended both recording and complete answers.

**Rule.** After the grace period the copy goes to any live node, if the two remaining replicas are in different domains. Of the set
`a1`, `a2`, `b1`, the write quorums are `a1 b1` and `a2 b1`. `Nodes::is_write_quorum` is the only statement of that rule.

**Options.** They were compared by argument, and only the first was built.

| Option | Result |
|---|---|
| Restrict the write quorums, and keep "any two" for everything else | Chosen. The write quorums are a subset of the earlier ones, so each intersection argument holds unchanged: reads, "absent", recovery, fences, announcements and the hand-off |
| Also relax the reads, since `b1` alone meets every write quorum | It would keep answers complete with `a1` and `a2` down. But `cbb node update` can change a domain after a write, and earlier releases acknowledged with any two, so `b1` alone proves nothing. Each set would have to store the domains of its epoch |
| A fourth, non-voting copy beside the dead replica | No new epoch, but the copy would count for no read or write, so the next failure would still stop the shard |

For the same reason as the second row, declaring `a1` and `a2` lost starts a pending import, although `b1` usually has everything.

**What the rule needed beyond the acknowledgement.**

- A new command, `SetShardReplicasInTwoDomains`. A stored `SetShardReplicas` that an earlier release refused must be refused on replay too.
- A move without waiting. `a1 a2 b1` with `b1` down acknowledges nothing even after the third domain has returned, whereas the untouched
  `a1 b1 c1` would. The ordinary move back waits for three live replicas, so the substitution would have made that case worse. The planner now moves `a2` at once.
- Two shortcuts that call entries saved without a write, because two replicas hold them: an import and a salvage. A write that fails for lack of `b1` leaves its
  records on `a1` and `a2`, so a retry would have succeeded with one domain. Both now need two domains.
- `cbb node update` refuses to put all replicas of a shard in one domain, since that now stops its recording.

A query's `saved` still means that two replicas hold the event, which is what makes every later answer list it. Requiring two domains there would
call every event unsaved while `b1` is down.

Earlier releases acknowledge with any two replicas. They cannot be part of such a cluster, because the node protocol's version differs.

**Cost.** The outage copies one replica of each shard twice: away, and back. A returning node hands off and drops the shards that have not yet moved back to it,
and the move back does not prefer the node that had the shard.
