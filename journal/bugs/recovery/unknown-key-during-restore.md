# A restore reported enrolled robots as unknown keys

**Found by.** An independent test of the read path, by a model.

**Symptom.** Robots that connected before a surviving disk had returned them got permanent `unknown_key` findings.

**Cause.** A registry that a leader had confirmed was taken as complete.

**Fix.** The report of a connection waits until the restoration is complete, and checks the key again. A segment is reported
when it is resent after that.

**Test.** `enrolment_after_a_restore_waits_for_the_disk_that_may_know_the_robot`.
