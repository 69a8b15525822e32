# A browser's `EventSource` stopped after an outage of the majority

**Found by.** A test with a client that follows the HTML standard, on real processes, by a model.

**Symptom.** The client reconnected during the outage, got status 503, and never connected again.

**Cause.** The standard ends an `EventSource` after any status other than 200.

**Fix.** A request that accepts only `text/event-stream` gets status 200 with `retry` and a `failure` message in place of 429 or 503. The
listener converts them, so the refusals of a starting node, of the authentication and of the connection limits are included.

**Cost.** None. Other clients still get the status, and fail over.

**Test.** `event_source_gets_a_transient_refusal_as_a_message`.
