# Trimming to a user's sites removed a finding, or removed nothing

**Found by.** A seeded random test of crashes and moves that compared routes, tiers and users, by a model.

**Symptom.** A retained value from before a crash at the previous site had no `retained_unconfirmed` finding for a scoped user.
The bundle of a robot that was off during its move had whole blocks of the next site.

**Cause.** The recorder states only the losses that precede the window's records, and trimming removed a `cbb.recovery` from
the first of those. It was also all or nothing: the first entry after the window lost its anchor, so the result was discarded.

**Fix.** A removed overflow or recovery is stated like an unloaded one. A second attempt keeps the next anchor after each
needed entry. The last bracket is that of the departure, not of the window.

**Test.** `retained_value_is_unconfirmed_after_a_crash_at_the_previous_site` and
`scoped_bundle_has_only_the_anchor_that_dates_its_bracket_at_the_next_site`.
