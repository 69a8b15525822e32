# A large hold of an area lost cited events

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** A hold with `--zone` whose answer exceeded `query.memory_mib` listed a forklift and the 10 orders that it cited.
`retention apply` deleted all 10.

**Cause.** The hold's window is evaluated in slices, and the area selected robots per slice. The forklift was `elsewhere` in
the slice with its citations.

**Fix.** Every robot that the area selects in any slice is queried again by name, for the whole window. Dropping the area
would be simpler, but would load the whole site.

**Test.** `zone_hold_beyond_the_memory_limit_keeps_what_a_robot_cited_before_it_entered`.

**Cost.** Such a hold is evaluated twice per pass.
