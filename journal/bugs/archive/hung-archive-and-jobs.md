# A hung archive looked healthy, and jobs never ended

**Found by.** An independent test of the operator's tools, by a model. The jobs were found by reading the code.

**Symptom.** A store that accepted connections and never answered left `cbb status --check` at 0. A job that panicked or
stalled left `cbb scrub` or `cbb retention apply` waiting for ever.

**Cause.** The read of the identity marker had the 600 s timeout of an upload, and none in a directory. Only a job's normal
return marked it as finished.

**Fix.** That read, which precedes every write and listing, times out after 15 s. At most 32 such reads may block threads on
a hung mount. A pass or scrub is cancelled after 15 minutes without progress, or after 30 s while the archive fails its
check. A panic finishes its job with an error.

**Test.** `hung_store_is_reported_and_fails_commands`, `pass_that_stalls_fails_and_releases_its_lock`,
`job_that_panics_is_finished_with_an_error`.

**Cost.** A store that takes over 15 s for an empty object fails the pass.
