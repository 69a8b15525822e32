# An export used a schema that a lost entry had replaced

**Found by** an independent test of the exports, by a model.

**Symptom.** A second definition was lost in a damaged segment, or refused by a full spool. A later covered window was
exported with the first, so two values were swapped.

**Cause.** Only missing spans inside the window counted.

**Fix.** The recorder's `retained_unconfirmed` record starts at the last hole, and no schema applies across that. For a
refused schema, the robot records an empty one with the overflow. Dropping every schema at any overflow was rejected: one
late event would make the rest of a ROS recording opaque. So a schema that a producer drops itself must be recorded again.

**Test.** `definition_does_not_apply_across_a_hole_before_the_window` and
`keeps_no_zone_or_schema_that_a_refused_event_replaced_through_a_power_cut`.
