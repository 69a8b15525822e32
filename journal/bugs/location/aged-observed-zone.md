# An observed event with an age was signed with another zone

**Found by** an independent test of the clients and connectors, by a model.

**Symptom.** A vehicle's collision in dock-7, 300 ms old, was recorded in aisle-2, and its relay was `elsewhere`.

**Cause.** The writer kept the vehicle's newer zone by writing it over the event's own.

**Fix.** The entry has its own zone. An observed heartbeat of that vehicle then restores the newer one.

**Test.** `records_the_outdated_zone_of_a_vehicle_for_its_own_entry_only`.
