# A clean shutdown abandoned deferred payloads

**Found by.** An independent test of the clients on real processes.

**Symptom.** On flash whose sync takes 20 ms, the agent exited 0 after 30 s, and 486 of 1,134 frames were gone. One failed write lost all the remaining ones.

**Cause.** The files were written one after another, with two syncs each. The timeout was for the whole shutdown, the first error ended the task, and the result considered only the spool.

**Fix.** A shutdown writes 16 files at once, repeats failed writes, times out only without progress, and returns an error if payloads are left. The same test then stored 1,129 files in 3 s.

**Cost.** A shutdown on a failing disk takes 3 s longer.

**Test.** `shutdown_repeats_a_failed_write_of_the_buffer_and_reports_a_lasting_failure`.
