# A state just after `OFFLINE` kept the bridge incomplete

**Found by.** An independent test of the clients and connectors, by a model.

**Symptom.** A vehicle's last periodic state followed its `OFFLINE` by 10 ms. The whole bridge was incomplete until the
vehicle returned.

**Cause.** Every state cancelled `OFFLINE`.

**Fix.** A state within 1 s of a live `OFFLINE` does not. A later one does, and so does any state after a retained `OFFLINE`,
whose age is unknown.

**Test.** `expects_no_further_state_after_one_that_closely_follows_offline`.
