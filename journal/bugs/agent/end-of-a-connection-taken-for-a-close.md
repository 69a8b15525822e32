# The end of a connection said nothing about its cause

**Found by.** A trial of ordinary use, by a model.

**Symptom.** A required source was killed, and the downtime before the next reboot was covered. Conversely, a relay that exited cleanly at a shutdown made the whole night `overflow`.

**Cause.** The agent took each end of a producer's connection for a close, and each end of a relay's connection for a failure.

**Fix.** The libraries send `announce_exit` when they are closed. Only that leaves the downtime covered, and for a relay only if the agent stops within 2 minutes.
Earlier libraries close with a `flush`, so a `flush` in the last second counts for them. A present library marks its session, because agents refuse unknown fields of a registration.

**Cost.** A program with an earlier library that is killed within a second of its own `flush` still counts as closed.

**Test.** `downtime_before_a_reboot_is_covered_only_if_the_expected_source_has_announced_its_exit`.
