# A node that was catching up read a window in a replaced time zone

**Found by.** A review of the code, by a model.

**Symptom.** After `site update --time-zone`, a restarted node answered a query in local times for a window nine hours off, with
`registry_confirmed: true`.

**Cause.** The handler converted the times with its cached state. The engine then confirmed a later one.

**Fix.** Queries, exports, timelines, reports and holds convert the times again after the engine has answered, and fail with
503 if the window differs, so the client retries. Confirming first would add a round trip, and still leave a gap after a timeout.

**Test.** `node_that_is_catching_up_reads_no_window_in_a_replaced_time_zone`.
