# A moved robot leaked its other site

**Found by.** An independent test of proofs and access, by a model.

**Symptom.** A bundle for a user of one site had 40 s of the robot's track at another, or its first 600 events there. The old
site's zones appeared among the new site's. An error told whether another site had a robot. An export that waited for a
witness listed events from after a move.

**Cause.** A bundle has whole segments, and one of backlog spans minutes. The history before a first pose was read across the
move. Zones were registered for the robot's present site. Nothing checked the registry again after the wait.

**Fix.** Entries outside the scope are cut from the start of each segment, unless they are brackets or retained, or a verdict
would change. No history is read across a move, and no pose after one. A moved robot registers only zones that it enters
after the move. Another site's robot is unknown. An export starts again after a move in its window. A run must still end
where a leaf of the log ends, so the headers up to there remain.

**Cost.** One more confirmation of the registry in each export.

**Test.** `scoped_bundle_lacks_the_backlog_from_before_a_move`.

**Later.** [scoped-bundle-omission.md](../../decisions/scoped-bundle-omission.md) removes the headers that remained, and the last zone of a silent robot.
