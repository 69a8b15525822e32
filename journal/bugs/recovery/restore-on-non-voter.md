# A restore on a node without a vote split the cluster

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** With `--control-state` on the fourth of four nodes, the three old voters went on with the old state. There
were two logs, and every query was `replicas_unavailable`.

**Cause.** `cbb restore` without that option copied the old control state and left it in force. Only a voter's restored
state counts when the others choose their floor.

**Fix.** Every `cbb restore` renames the node's Raft log and snapshot, so the node fetches the restored state like one
with a new disk. A restored state with which the node has not started stays, so repeating the command is harmless.
`--control-state` is refused on a node that is not among the 16 seeds, from which nobody would fetch.

**Cost.** `cbb restore` needs its own node stopped. A node that had it waits for one that got `--control-state`.

**Test.** `old_voters_follow_a_control_state_that_is_restored_on_another_node`.
