# A retained `OFFLINE` from an old save ended a driving vehicle

**Found by.** An independent test of the clients and connectors, by a model.

**Symptom.** The broker restarted from a save in which a forklift was `OFFLINE`. The forklift drove on without a link, and the bridge was covered and final.

**Cause.** Every `OFFLINE` ended the expectation of states, also a retained one that preceded recorded states.

**Fix.** A retained `OFFLINE` ends a vehicle that was online only if its `timestamp` is not before the last state's, and differs from that of the previous `OFFLINE`. The second rule is for clocks that restart. The checkpoint keeps both timestamps.

**Cost.** An `OFFLINE` without a timestamp that is published while the bridge is down must be published again.

**Test.** `retained_offline_ends_a_vehicle_only_if_it_follows_the_last_state`.
