# `cbb explain` stated the reverse order of two vehicles' stops

**Found by.** An independent test of the clients and connectors, by a model.

**Symptom.** One vehicle stopped 2 s before another, behind a stalled link. The command said that its stop had happened after
the other, along a hash path.

**Cause.** A hash path orders the recording of observed events, and only the page said so.

**Fix.** With an observed event on the path, the command says "was recorded" and adds the caveat. The JSON is unchanged: its
`path` has `observed`.

**Test.** `states_only_the_recording_order_of_observed_events`.
