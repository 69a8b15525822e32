# A wiped spool's chain disclosed the next site

**Found by.** An independent test of the fixes of scopes and losses, by a model.

**Symptom.** A scoped export of a window before a move had 80 headers of a chain that the robot began later, at its new site. So it had
for a chain that was enrolled and salvaged there, and for a tail of the first chain that was salvaged there.

**Cause.** The index lookup brackets the window in every stream, and skips only enrolled chains without a salvaged stream. Scope trimming
removed only the starts of segments, and always kept entry 0 and a stream's first entry after the window.

**Fix.** Trimming first removes each chain, salvaged tail or revoked stream whose events are all after the window and whose start can be
of another site. It keeps one if any missing span, location verdict or interval would change, as for a loss that it declares or a
hole at its start, or if an area's export has a pose of it in the user's sites.

Rejected: skipping such streams in the index. A wiped spool's chain is registered at its upload and can be older than the window, and only
the evaluation dates it by its predecessor. An unscoped bundle should also keep proving its start.

**Cost.** In a scoped bundle, the recorder only attests that such a chain has nothing in the window. Each such stream is one more evaluation of its robot.

**Test.** `scoped_bundle_lacks_the_chains_of_spools_that_were_wiped_at_the_next_site`, the three tests `scoped_bundle_lacks_*_salvaged_at_the_next_site`,
and `scoped_bundle_keeps_a_chain_of_the_next_site_that_declares_a_loss_in_its_window`.
