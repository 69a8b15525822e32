# A refused zone change was forgotten in a power cut

**Found by** an independent test of the robot's libraries, by a model.

**Symptom.** A full spool refused an event that named dock-7, and the power failed. Later boots stated the old zone, so the
robot was `elsewhere`.

**Cause.** The refused zone was only in memory.

**Fix.** The refusal writes one overflow entry without a zone at once. Writing each refused zone was rejected, because that
would use up the reserve. A boot after one that wrote nothing has no zone either. A change that is lost with the unsynced
tail still leaves the old zone; a zone change is sealed at once, so that takes a stalled flash.

**Test.** `keeps_no_zone_or_schema_that_a_refused_event_replaced_through_a_power_cut`.
