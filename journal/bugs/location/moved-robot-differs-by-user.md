# Details of a moved robot or an old bridge differ by user and route

**Found by.** A seeded random test of crashes and moves that compared routes, tiers and users, by a model.

**Symptom.** Near a move, a scoped user got other intervals than an administrator, and one more `retained_unconfirmed` finding. A moved
bridge was selected on every route, and `unlocated` on some.

**Cause.** From reading the code: trimming removes the next site's anchors, and a scoped lookup states the losses up to the arrival,
not up to the window. A vehicle's next pose counts whenever it happens to be loaded.

**Fix.** None. Each answer is true, and keeping those anchors would disclose the next site's headers beside them.

**Test.** `known_issue_selected_bridge_is_unlocated_unless_a_later_pose_is_loaded` and
`known_issue_trimming_to_a_scope_widens_an_interval`.
