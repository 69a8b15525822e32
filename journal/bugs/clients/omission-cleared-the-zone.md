# One invalid field from a socket client cleared the zone

**Found by** an independent test of the robot's libraries, by a model.

**Symptom.** After a pose of NaN, the robot's events had no zone, and `search --zone` missed its collision. The fix of
[location-across-discontinuities.md](../location/location-across-discontinuities.md) had introduced this.

**Cause.** The client reported an omitted field as a dropped event, which can have named any zone.

**Fix.** The event itself carries `omitted`. An earlier agent counts that unknown field in the same way.

**Test.** `clears_the_zone_only_if_the_lost_part_of_an_event_can_name_one`.
