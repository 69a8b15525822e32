# Retained entries of a robot's next site were listed as context

**Found by.** An independent test of the clients, by a model.

**Symptom.** For a window with a move, an administrator's query and a scoped user's bundle listed retained entries that were
never in force in the site. That user's query did not.

**Cause.** Retained context ended with the window, not with the robot's stay.

**Fix.** From bundle version 3 it ends with the last event window, in both verifiers.

**Test.** `retained_entry_of_the_next_site_is_no_context`, `retained_context_ends_at_a_departure` and the vector
`departure-in-window`.
