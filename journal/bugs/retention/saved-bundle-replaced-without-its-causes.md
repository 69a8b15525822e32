# A saved bundle was replaced by one without its causes

**Found by** a review of the code by a model, and then shown on real processes.

**Symptom.** The bundle of an incomplete case was replaced while a cited robot of another site was unreadable. The same happened, also to a complete case, after the cluster had lost the cited event for good.

**Cause.** Within one history, only counts decided a replacement, and none of them concerned robots outside the selection. The comparison of contents after a restore skipped context events.

**Fix.** An export without a quorum for any robot counts as unavailable. Before each replacement, the recorder reads the saved bundle and asks the replicas for every listed event that the export lacks. If one is gone, the bundle stays and a supplement saves the rest. `cbb case export` makes the same check. A store no longer deletes a bundle of another history by counts.

**Cost.** Each replacement reads the saved bundle and decodes both, and fails while no store with a copy answers. A first save costs nothing more. A bundle from before a restore is stored until its case is closed.

**Test.** `bundle_keeps_a_cause_that_is_unreadable` and `bundle_keeps_a_cause_that_the_cluster_has_lost_and_a_second_case_saves_a_late_upload`.
