# A wiped spool's chain discloses the next site

**Found by.** An independent test of the fixes of scopes and losses, by a model.

**Symptom.** A scoped export of a window before a move had 80 headers of a chain that the robot began later, at its new site.

**Cause.** `find_later_start` skips only enrolled chains without a salvaged stream, and scope trimming keeps the segment of entry 0.

**Fix.** None yet.

**Test.** None.
