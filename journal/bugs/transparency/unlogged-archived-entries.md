# An archive outage kept a robot's new entries out of the log

**Found by.** An intermittent failure of a test

**Symptom.** During an outage, the export of a hot window exited 3 without a cosignature. The nodes logged that they could
not read the stream for its tree.

**Cause.** From the logs and the code: entries had been archived before any tree logged them, and the tree builder skipped
the whole stream while it could not read those.

**Fix.** It then logs the hot entries, and leaves the archived ones to a later tree.

**Test.** `every_node_exports_a_witnessed_hot_window_during_an_outage` repeats its archive pass until the outage begins with archived
entries in no tree. Without the fix its export then exits 3.
