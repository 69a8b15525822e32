# A refused or dropped event left the old zone in force

**Found by.** An independent test of the robot's libraries, by a model.

**Symptom.** A full spool refused the event that named `dock-7`. Later entries stated `aisle-1`, and the robot was
`elsewhere`.

**Cause.** Every entry repeats the current zone, and a refusal did not change it.

**Fix.** The next entry has the zone of the refused event. A report of dropped events empties the zone, since any of them can
have named one. A reader cannot do this: it cannot tell a repeated zone from a stated one. So the fix needs the new agent.

**Cost.** After dropped events a robot is located only by its poses until it names a zone again.

**Test.** `zone_and_retained_value_are_unknown_after_dropped_events`.
