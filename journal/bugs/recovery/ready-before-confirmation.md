# A node was `up` before it could join a shard

**Found by.** CI, in `search_on_a_terminal_fails_over_from_an_isolated_node`.

**Symptom.** A cluster reported every node as `up`, a robot was enrolled, and one node was cut off. The two healthy nodes then answered
`replicas_unavailable` for that robot for as long as the partition lasted.

**Cause.** A node is up to date for a new shard only if a leader has confirmed its control state before the shard's creation. It repeats a failed
confirmation every 200 ms, and readiness did not wait for it. A shard from that interval had to be recovered from both other replicas.

**Wrong guess.** That the test raced with its own partition, or with the election. It failed in none of 192 runs on a loaded machine, whose commands
outlast the interval, and in 1 of 80 with its files in memory and a high priority. The cause is inferred from that run's logs, and reproduced in virtual time.

**Fix.** A node is ready only after that confirmation.

**Cost.** A start can report `up` 200 ms later.

**Test.** `ready_nodes_are_up_to_date_for_a_new_shard_without_their_peers`.
