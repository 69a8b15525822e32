# A release revived expired deferred payloads

**Symptom.** After `cbb retention release`, an expired deferred payload could be captured and served, and a deleted one no longer made its robot incomplete.

**Cause.** A deferred payload was judged by its own record. That record arrives later than its entry, like the copies that a release serves, so a release covered it.

**Fix.** The fetch judges each deferred entry by the entry's own record, including the comparison with expired runs, and keeps the digests of the expired ones. Serving, the capture's
status and the coverage all use that set. Exempting payload records from releases would have been simpler, but would delete the deferred payloads of a released fork.

**Tests.** `release_of_late_copies_keeps_the_deferred_payload_of_the_original_expired`, and the release in `archived_payloads_expire_with_their_entries_unless_they_are_held`.
