# A hold lost the location of a parked robot

**Found by.** An independent test of the operator's tools, by a model

**Symptom.** A robot was `elsewhere` in a held answer before retention, and `unlocated` after it.

**Cause.** A hold kept the last pose, but a pose no longer counts across a tombstone.

**Fix.** A hold keeps the headers from that pose to its window, within the limit that the evaluation applies. It also keeps
the last record with a subject, and a short history where a bridge or a first pose or zone needs it.

**Test.** `hold_keeps_the_location_of_a_parked_robot` and `hold_keeps_the_history_before_a_first_zone`.
