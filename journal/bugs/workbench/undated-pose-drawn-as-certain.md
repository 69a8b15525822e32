# The map drew an undated pose as certain

**Found by.** A walk through the page with a salvaged robot that had never connected.

**Symptom.** The robot drove into another at the time of its salvage, and looked like any other.

**Cause.** The map ignored the bounds of a pose's time.

**Fix.** A pose whose bounds are over 5 s apart is hollow, and labelled "time unknown". It is still drawn at its time on the timeline.

**Test.** "marks the pose of a salvaged robot that has never connected" in `web/tests/map.test.js`.
