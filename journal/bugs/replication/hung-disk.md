# A hung disk blocked queries and the control plane

**Found by.** An independent test of the write path, by a model.

**Symptom.** With syncs that never return, queries through that node hung, a leader stayed and committed nothing, and
`cbb status --check` exited 0.

**Cause.** Only a write that returned an error counted as a fault, and the audit log awaited its local copy without a
timeout.

**Fix.** A write of a control file that takes 10 s marks the disk as failing until it ends, which silences a leader and
shows in the status. The audit log waits for any two copies, and bounds the threads that its appends occupy.

**Cost.** A leader whose sync takes over 10 s loses the leadership.

**Test.** `leader_with_a_hung_disk_is_reported_and_blocks_no_query_or_change`.
