# `explain` calls a backdated event later

**Found by.** An independent test of the fixes, by a model.

**Symptom.** An event with `age_ms` "happened after" one that it preceded by 3 s.

**Cause.** A chain proves the order of recording, and only observed events had that caveat.

**Fix.** An entry [states the delay](../agent/slightly-late-event.md) of its event. If that of a path's last step can reach back before
the preceding step, which it does not cite, the response has
`possibly_delayed`, and the command, the page and both verifiers say "was recorded before". Taking every entry with
its predecessor's time for a late one was tried first, but events that are recorded at once share a time too, as in the demo.

**Test.** `states_only_the_recording_order_of_a_backdated_event` and the vector `delayed-path`.
