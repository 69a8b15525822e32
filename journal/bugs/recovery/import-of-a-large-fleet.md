# The import of a large fleet never finished, and closed the gap anyway

**Found by** independent tests of recovery on real processes, by a model.

**Symptom.** With more than about 2,000 robots, each attempt of `cbb node import` ended at `http.limits.requests_per_second`. With more
than about 110,000 findings, it ended at `http.limits.request_bytes`. Acknowledged events stayed unserved, and the first attempt had
already closed the gap.

**Cause.** The sender made at least one HTTP request for each stream, treated status 429 as final, and sent the control state in one
request. The receiver declared the history merged before any record had arrived.

**Fix.**
- Concurrent requests share a batch, and a batch of any size travels in fragments that fit the node's limit
  ([decision](../../decisions/import.md)). The sender waits for a rate limit or an overload, and for an outage of up to 60 s.
- `MergeHistory`, which closes a gap, follows the records and the audit chains. During a restoration it still follows the state at once,
  since the replicas then copy from the node itself.
- The same review found four more waits or losses. Imported findings counted against the quota, so a full table dropped them, and a
  note on a dropped finding was refused for ever. Unreadable receipts of a revoked robot were only logged, and are now an omission.
  The last step compared `recorder_loss` findings one at a time and committed only at its end. An enrolment waited without a timeout
  for the import of its node's own disk.

**Cost.** A node holds the fragments of a batch in memory until the batch is complete, or for 60 s after the last one. The sender holds
up to 128 pages of 1 MiB. A gap stays open for as long as the first import runs. Two histories together can exceed the quota of findings.

**Test.** `import_sends_a_state_beyond_the_request_size_and_waits_for_the_rate_limit`,
`import_that_is_killed_before_its_records_are_saved_leaves_the_gap_open` and `recovers_a_finding_and_its_note_beyond_the_quota`.
