# `cbb diff` ignored captured payloads

**Found by.** An independent test of the clients on real processes, by a model.

**Symptom.** Two bundles from before and after a capture of five frames were `identical`.

**Cause.** The comparison lacked `payload_deferred`.

**Fix.** It has that field.

**Test.** `capture_adds_the_payloads_to_events_that_keep_their_times`.
