# A missing transit bound counted as zero

**Found by.** An independent test of the clients and connectors, by a model.

**Symptom.** After one timestamp that was ahead, `explain` put a cart's braking before the emergency stop that had preceded it by 1 s.

**Cause.** The bridge withdrew `max_transit_ms`, and the evaluator read no bound as 0.

**Fix.** An event that can be from a relay without a bound has no lower bound for `earlier_by_time`.

**Cost.** Such events get `unknown` more often. Their listed intervals still exclude the transit.

**Test.** `event_is_earlier_by_time_only_beyond_the_stated_transit`.
