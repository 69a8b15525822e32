# A search of an area omitted events without a pose

**Found by** an independent test on real processes, by a model.

**Symptom.** One program reported poses in the dock, and another recorded a collision without one. `search --zone` and `--near` had no match and were complete, while a query listed it.

**Cause.** A search tested only an event's own zone and pose. A zone is inherited along the chain, and a pose is not.

**Fix.** An event without a pose takes the previous and the next pose of its robot or vehicle. A replica reads the records with those poses beside each candidate. A block outside the area is a candidate if the nearest block with poses on either side meets it, and the search then skips to the approach of the next block in the area, so the index still skips the time in between.

| Rejected | Why |
|---|---|
| A warning for each event without a pose | Nearly every search of a fleet with one locator would be incomplete |
| The line between the two poses, as in a query | No block's box shows such a line, so the index could skip nothing. An event between two poses outside the area stays outside |
| The agent copies its last pose into each event | It would sign a pose that nobody has measured, and help no stored event |

**Cost.** A search of an area with coordinates decodes the headers of its candidates twice, and reads up to four more blocks for each run of them. Over 5 s of 400 robots, a count with `--near` took 120 to 161 ms before and 135 to 155 ms after, and a search of one type 113 to 147 ms and 142 to 157 ms. These are medians of three alternating runs of test builds on a loaded machine. Long and archived ranges were not timed.

**Still open.** A later test found two variants. The index does not tell a bridge's vehicles apart, so another vehicle's pose can hide or replace the neighbouring one. A search also ignores a location from `cbb robot locate`.

**Test.** `search_of_an_area_finds_an_event_without_its_own_pose`.
