# Only a scoped user got `retained_unconfirmed`

**Found by.** An independent test of the fixes of scopes and losses, by a model.

**Symptom.** It seemed to need a wiped spool, an unanchored boot, two moves and a crash. In seeded random histories, a crash at another site,
inside the window and before the robot's arrival, was enough.

**Cause.** The scoped user's finding was right. That user's reads start at the arrival, so the recorder states every earlier loss. An administrator's
evaluation looked only for losses before the window, and missing spans end at a move. So nothing told an administrator that the robot arrived with an outdated value.

**Fix.** The evaluation checks the retained entries that are in force at the start of each part of the window that the robot spent in the site.

**A hole.** A hole at the other site inside the window at first gave the finding only to a scoped user. We believed that an evaluation cannot tell a hole from
entries that were not loaded. That is true only before the window: every route loads or links all stored entries from the window's start on, so a later hole is real
(`retained_value_is_unconfirmed_after_a_hole_before_an_arrival`).

**Test.** `retained_value_is_unconfirmed_after_a_crash_in_the_window_at_the_previous_site`.
