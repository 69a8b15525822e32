# A node that was catching up omitted a site from a search

**Found by.** An independent test of the core, by a model.

**Symptom.** A count over the fleet was 1 of 2 with `incomplete: false`, and `explain --at` read a local time as UTC.

**Cause.** The handlers took the sites and time zones from an unconfirmed state. The engine then confirmed a later one, and
so vouched for both.

**Fix.** Each handler repeats the question if the confirmed state gives other sites or time zones.

**Test.** `node_that_is_catching_up_searches_every_site_and_reads_local_time`.
