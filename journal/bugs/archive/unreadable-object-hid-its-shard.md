# One unreadable archive object hid the hot events of its shard

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** After the object with one robot's retained entry was lost, a query of a new window listed 0 of 40 events and
named every robot of the shard `replicas_unavailable`.

**Cause.** The index lookup of a shard failed as a whole with the first cold page that it could not fetch. A failed read of
records also dropped all later records of that robot.

**Fix.** The lookup skips cold pages that it cannot fetch within 7 s, and reports their ranges. They count only if no replica
of the quorum could read them. A failed read is repeated for each extent and for the hot rest. The ranges become
`replicas_unavailable` defects, and a `retained_limit` finding if they can have retained entries.

**Cost.** Such an answer has `fork_absence_confirmed: false`. The messages between nodes changed.

**Test.** `lost_object_costs_only_its_own_events`.
