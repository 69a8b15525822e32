# A span stayed covered if a reboot or a salvage followed the crash that lost its declaration

**Found by.** An independent test of the agent, by a model.

**Symptom.** The agent answered a late event and was killed. After a reboot or a salvage, its true time was covered without
it.

**Cause.** `loss.toml` has a monotonic time, which means nothing after a reboot, and salvage cannot sign.

**Fix.** The agent seals and syncs a loss that precedes the head before it answers. A lagging connection first executes up to
100 ms of further input, and a late event inside a durable declaration needs no sync, so neither overload nor a constant
latency costs one per event. Appending the declaration to the old boot at the next start was rejected: it would reuse
sequence numbers of lost events, whose signed tokens would then prove a fork. Cost: such a response takes one sync, so a
client that waits 10 ms can get no token. A declaration that was neither answered nor flushed can still be lost, like any
event.

**Test.** `salvage_names_the_span_of_a_late_request_that_was_answered` and
`late_event_needs_a_flush_only_outside_a_durable_declaration`.

An independent test of this fix, by a model, showed that with syncs of 500 ms each wait made the next input late, without end.
[Input no longer waits](response-before-slow-sync.md) for that sync.
