# The webhook repeated a request that was too large for ever

**Found by.** A search for other retries that never take a smaller step.

**Symptom.** A receiver that limits the size of requests got no further finding once too many were waiting.

**Cause.** Every retry had the same findings, up to 100.

**Fix.** A failure divides the count by eight, and a success doubles it.

**Cost.** After an outage, the first seven requests are smaller.

**Test.** `webhook_that_refuses_large_requests_receives_every_finding`.
