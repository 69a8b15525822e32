# An answer lacked an event just after a lost node's return

**Found by.** `known_issue_node_that_was_declared_lost_returns_no_witness_times`, in one run of continuous integration.

**Symptom.** A confirmed answer selected the recovered robot, but neither listed its event nor said `replicas_unavailable`.

**Cause.** Not traced. Probably the shard counts as up to date before the returned node's copy is read.

**Fix.** None yet.

**Test.** That test's `wait_for_event` shows it rarely. It no longer fails the suite, so this bug needs a test of its own.
