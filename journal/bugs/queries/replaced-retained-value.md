# A replaced retained value was shown as in force

**Found by.** An independent test of the read path, by a model.

**Symptom.** The context had a speed limit of 1 m/s although 3 m/s had been set, while that event was in the backlog or had
been refused. After a new chain, both values were context.

**Cause.** The search went back across holes and overflows, and each branch had its own context.

**Fix.** A later chain replaces the values of an ended one. If an overflow, a hole or a new chain follows a listed value, the
answer says with `retained_unconfirmed` that the value in force is unknown. The entry stays listed, because it is evidence
and usually still right: one dropped event would otherwise remove the map and the software version from every later answer.

**Cost.** Three more index searches for a robot with retained entries.

**Test.** `retained_value_is_known_only_across_an_unbroken_chain`,
`zone_and_retained_value_are_unknown_after_dropped_events`, and the vector `retained-values`.
