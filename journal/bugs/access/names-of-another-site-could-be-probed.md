# A user of one site could probe the names of a moved robot's other site

**Found by** an independent test on real processes, by a model.

**Symptom.** A zone or a type that a moved robot had recorded only at another site gave no `unknown zone` error and no `unknown_type` warning, so a user could confirm a guess.

**Cause.** The search for a name covered the whole record of each robot that had ever been in the site.

**Fix.** For a robot that has been outside the caller's sites, only the records that can be from its stays inside count. Its loaded entries do not, which the first attempt had missed: they include the anchors of the other site.

**Cost.** An archived block that spans a move counts as a whole, and so does a forked chain. What a robot records at its old site after its move in the registry still counts for the new one.

**Test.** `scoped_user_cannot_probe_the_names_that_a_robot_recorded_at_another_site`.
