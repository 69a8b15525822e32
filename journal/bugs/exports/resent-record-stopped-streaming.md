# One resent record kept a robot's whole window from being streamed

**Found by.** A test of the deterministic simulation, whose burst of 27,000 events stopped giving parts after unrelated changes. Its burst was lengthened, on the guess that it lay too close to the threshold of 20,000.

**Symptom.** The planning node read and decoded every entry of one robot. The other two had 18,000 entries, so the export had no parts at all. The answer was right.

**Cause.** That robot had resent two entries in a longer segment, before the window. A replica dated both records one after the other, so the monotonic clock seemed to run backwards.
The boot then had only proven bounds, and no record of it could be streamed. The unrelated changes had only moved the schedule to one with such a resend; the planner and the threshold had not changed.

**Fix.** The planner dates only the records that overlap no earlier one. An overlapping record and its neighbours are decoded.

**Cost.** None is known. How often a real storm has such records in a window was not measured. A robot with one among its margins still sends those with their payloads.

**Test.** `resent_record_leaves_the_other_records_of_its_boot_streamed`.
