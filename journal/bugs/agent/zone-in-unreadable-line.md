# A zone in the unreadable part of a line left the old one in force

**Found by** an independent test of the robot's libraries, by a model.

**Symptom.** A producer died inside its write, before `zone`. The robot was covered and `elsewhere`, and its collision
omitted.

**Cause.** An unread field was taken as absent.

**Fix.** A line that is cut off, or has a syntax error and the text `zone`, clears the zone unless it was read.

**Test.** `clears_the_zone_only_if_the_lost_part_of_an_event_can_name_one`.
