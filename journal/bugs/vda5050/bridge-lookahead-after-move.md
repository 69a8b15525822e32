# The search for a vehicle's next pose reads past a move

**Found by.** An independent test of the fixes, by a model.

**Symptom.** A bundle for one site's user had about 1,400 headers that a young bridge recorded at another site. Held bridges
also became `unlocated` after retention.

**Cause.** `PoseSearch::iter_lookahead` (60e9cf0b) ignored the departure, and holds did not keep what it read. The other
site's entries showed that the chain went on, so the verdict depended on them and they were not trimmed.

**Fix.** The departure itself cuts the vehicles' tracks, in both verifiers, so no later entry matters. The lookahead ends
before the first record that its seal dates after the move. It is read with its anchors, so that records without such a
seal are dated and trimmed. A hold keeps the headers of the lookahead.

**Cost.** A bridge that leaves before a vehicle's next pose is `unlocated`, even if it never records again. A hold keeps up
to 1,025 more headers of a young bridge.

**Test.** `scoped_bundle_lacks_what_a_bridge_recorded_after_its_move`, `hold_keeps_the_next_pose_of_each_vehicle_of_a_bridge`,
`location_of_a_bridge_depends_on_no_entry_after_its_departure` and the vector `departed-bridges`.
