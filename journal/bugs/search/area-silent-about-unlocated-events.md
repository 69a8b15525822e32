# A search of an area was complete without the events of an unknown location

**Found by** an independent test of the clients, by a model.

**Symptom.** A restart of an agent had cleared a robot's zone. The query of that zone listed a later collision, as of an `unlocated` robot. The search omitted it, and exited 0 with `--require-complete`.
A search of a bundle without an area likewise omitted an event whose next pose was in the area, and not in the bundle.

**Cause.** The search's condition had two results, and the query's has three: inside, outside and unknown.

**Fix.** `locate_event` returns the query's `Presence`. An unknown event that meets every other condition names its robot in the warning `unlocated_robots_omitted`, which makes the search incomplete. In a bundle, a next pose counts only if the export had an area, or if all entries up to it are there.

Listing those events, as a query does, was rejected: a count of the stops in one zone would then include every stop of every robot without a location.

**Cost.** A search reads the blocks of a searched type whose location the index does not show, until it has named their robot. It measures every zone of the map against the area. Neither was measured.
A pose that has ended with its source still counts for the later events in its zone.

**Test.** `search_of_an_area_names_each_robot_with_an_unlocated_match` and `next_pose_counts_behind_an_observed_pose_and_is_unknown_in_a_bundle_without_an_area`.
