# Two concurrent requests passed the same check

**Found by** a test on real processes that ran two `cbb node update` commands at once.

**Symptom.** Both commands succeeded, all replicas of a shard were in one failure domain, and nothing was acknowledged.

**Cause.** The request checked its own copy of the state, and the command was applied without that check. Reading every request showed the same fault in seven other places:

| Request | What a concurrent command could cause |
|---|---|
| `cbb placement` with one setting | The other request's setting was overwritten |
| A change or a salvage of a robot | A user of one site changed a robot that had just moved to another |
| An enrolment with `--replace` | The same, or a retired robot got a new key |
| The deletion of a trigger | Another user's new trigger of that name was deleted |
| `cbb node abandon-import` | A finished import got a `recorder_loss` finding, or robots that it had gained got none |
| The removal of a node that an import has merged | It overrode a `cbb node activate` |
| `cbb node remove` | If the last shard moved during the request, the node was removed before it had handed over that shard's data |

**Fix.** A command can carry [preconditions](../../decisions/control-plane.md#preconditions), which the leader checks. A removal is refused if the node had a shard when it was checked.

**Cost.** Such a command takes two Raft entries, and other proposals wait for the first of them.

**Test.** The `preconditions` tests of the control plane. They cover the mechanism, the failure domains and the placement; the other preconditions have no test of their own.
