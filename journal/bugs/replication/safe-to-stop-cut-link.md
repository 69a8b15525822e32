# `safe-to-stop` ignored a cut link

**Found by.** An independent test of the write path, by a model.

**Symptom.** It exited 0 while the two remaining replicas could not reach each other, and nothing was saved after the
stop.

**Cause.** Only the answering node's links were checked.

**Fix.** Each remaining member of the node's replica sets, and each remaining voter, probes the others.

**Cost.** Two calls for each such link. With five voters, one cut link is reported although a majority would remain.

**Test.** `node_is_not_safe_to_stop_while_the_others_do_not_reach_each_other`.
