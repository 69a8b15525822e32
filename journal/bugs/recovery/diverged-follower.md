# A follower ignored the rollback of the voters

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** With four or more nodes, a follower whose disk was later than those of the rolled-back voters acknowledged events after the
rollback was reported. It confirmed a registry that lacked new robots, and vouched for the voters during an outage of the archive.

**Cause.** A node took any version up to its own for confirmed, and was told that nothing had changed. So it never applied `RecordRollback`.
After a rollback even log ids repeat, because the same node can win the same term again.

**Fix.** Requests for a delta or a confirmation carry the sender's applied log id and the random id of its last proposal. The sender is
diverged if the leader's log ends earlier, or if the receiver has applied another entry there. It then applies nothing, confirms nothing, vouches for nobody,
asks for no vote, and reports a problem. Replicas refuse events after a recorded rollback, whoever coordinates. A node discards a delta
if it has applied other entries since its request, because a paused follower could answer with the lost history.

Replacing the follower's state at once was rejected: without an archive it is the only copy of the lost changes.

**Cost.** About 20 bytes in two unreleased requests. A peer vouches against a rollback only while there is a leader.

**Left as it is.** Two such followers of one shard can still acknowledge events, which a restore keeps. A diverged node's own `cbb findings`
lacks later findings. A snapshot replaces its state once the voters have purged the compared entry. Appends to a diverged voter are not compared.

**Test.** `follower_confirms_no_version_after_the_voters_were_rolled_back_without_it`, and the tests of `diverged_follower.rs`.
`known_issue_findings_of_a_diverged_follower_omit_the_rollback` is expected to fail.
