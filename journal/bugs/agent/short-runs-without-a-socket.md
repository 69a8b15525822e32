# Short runs on stdin never settled a stop with a connected library

**Found by.** An independent test of the clients and connectors, by a model.

**Symptom.** After a socket agent had stopped while a library was connected, every run of `cbb agent --stdio` that was shorter than 5 s stayed `not_sealed`.

**Cause.** Each run waited 5 s for the library's session, also a run to which no client can connect, and handed the unfinished wait to the next run.

**Fix.** A run without a socket ends the libraries' leases through the [run marker](../clients/library-with-a-stale-mount.md), and declares their spans at once.

**Cost.** An idle library that outlasts such a run is declared lost for the downtime before it.

**Test.** `library_refuses_events_once_a_run_has_started_that_it_cannot_reach`.
