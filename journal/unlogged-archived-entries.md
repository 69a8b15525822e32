# An archive outage kept a robot's new entries out of the log

**Found by.** An intermittent failure of a test

**Symptom.** During an outage, the export of a hot window exited 3 without a cosignature.

**Cause.** Entries had been archived before any tree logged them. The tree builder skipped the whole stream while it could
not read those.

**Fix.** It then logs the hot entries, and leaves the archived ones to a later tree.

**Test.** `every_node_exports_a_witnessed_hot_window_during_an_outage`, which now records just before it archives.
