# A forked robot was selected on one node and elsewhere on another

**Found by** the deterministic simulation's comparison of routes.

**How it showed.** On an idle cluster, nodes differed on whether a forked robot was in the area, even in a window before its fork. An export
listed three `unanchored` events that the query lacked.

**Cause.** In a forked chain, each separately loaded run is a branch without a history, and so has an unknown location. Replicas number branches
differently, and so load other runs. The export cut a record of the other branch at the end of a leaf, which left those entries without their seal.

**Fix.** The entries between the needed runs of a forked stream are read too, up to 32,768. Beyond that, the robot can still be selected needlessly.
An export cuts only a record that has the leaf's last hash.

**What remains.** All other differences of that comparison that were examined come from receipts. A resent segment has one on each node that it
reached, replicas keep different ones, and a bundle may state none earlier than the log's. Each is a true bound, but `latest` differs where a
receipt is tighter than the anchors. Without receipts, an event that was saved before a window could be listed in it.

**Tests.** `later_fork_does_not_select_a_robot_that_was_elsewhere`, `alignment_cuts_no_record_of_another_branch`.
