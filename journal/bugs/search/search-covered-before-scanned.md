# A search called a robot complete whose newest events it had not scanned

**Found by** the extended simulation, in 2 of its first 40 seeds, by a model.

**Symptom.** A search or a count of a window that ended in the present lacked events, and did not name their robot.

**Cause.** The scan and the coverage ran at once. A segment that arrived after the scan made the robot covered.

**Fix.** The coverage comes first. A search then takes the sum of the two times in place of the longer one, and one that
reaches its timeout has fewer matches.

**Test.** `keeps_every_promise_in_extended_seeds_10_to_24`; seeds 14 and 24 failed.
