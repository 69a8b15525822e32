# A search of an area omitted the events of fixed machines and of vehicles

**Found by** an independent test on real processes, by a model.

**Symptom.** A complete search with `--zone` or `--near` lacked events that the query of that area listed: all of a machine that `cbb robot locate` had put there, an archived one of a bridge's vehicle, and one between two poses on either side of the area. It could also list a vehicle's event from outside.

**Cause.** The search never read the registry's locations. It tested the two neighbouring poses, and not the line between them. Its index took the nearest block with any pose for the neighbour, whichever vehicle that pose was of.

**Fix.** The coordinator locates fixed machines with the query's `get_fixed_location` and `locate_fixed`, and sends the periods with each step. Lines use the query's geometry. A replica lists the vehicles whose events need a pose, and follows each through the blocks that name it. The index skips only blocks whose poses stay in one box that misses the area, so no line between them can cross it.

The query's `Tracker` was not reused. It decides about a robot in a window, and selects what it cannot exclude, such as every event of a zone that overlaps the area by a centimetre. A count must not include those, so a search [names their robots](area-silent-about-unlocated-events.md). The first fix still listed the events of a machine that was registered only in such a zone, which a tester found.

**Cost.** A search of an area with a shape decodes the headers of its candidates once more, and reads every block of a bridge that has a searched type. A robot that drives around the area takes one index search for each side that it passes. None of this was measured.

**Test.** `search_of_an_area_finds_an_event_of_a_fixed_machine`, `search_of_an_area_finds_an_archived_event_of_one_of_several_vehicles` and `search_of_an_area_finds_an_event_on_a_line_that_crosses_it`.
