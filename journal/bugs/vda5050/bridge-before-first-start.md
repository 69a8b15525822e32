# A bridge was covered from its enrolment to its first start

**Found by.** An independent test of the clients and connectors, by a model.

**Symptom.** After `robot enroll --replace`, a window before the new bridge ran was covered, without its emergency stop.

**Cause.** An enrolment ends with a shutdown entry, and the time from a shutdown to the next boot is covered. A bridge writes no such entry itself.

**Fix.** A bridge that starts after a shutdown entry skips a boot number, so that span is `unclean_restart`, as after its own stop.
A loss would need the age of the enrolment, which no clock gives after a reboot or on another host.

**Test.** `test_bridge_is_incomplete_from_its_enrolment_to_its_first_start`.
