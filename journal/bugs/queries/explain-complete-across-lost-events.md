# An explanation was complete across lost events

**Found by.** An independent test that compared answers with the producers' own logs.

**Symptom.** A query of the period named `overflow` or `unclean_restart`, and the explanation had no warning.

**Cause.** An explanation checked only that its entries were linked, which they also are across a declared loss.

**Fix.** It names each robot whose examined entries declare a loss. A later entry can declare one too, so it also evaluates the coverage at the latest ancestor of each chain, as a query does.

**Cost.** One lookup of an instant for each examined chain.

**Test.** `names_a_robot_that_has_lost_events_before_the_explained_one`.
