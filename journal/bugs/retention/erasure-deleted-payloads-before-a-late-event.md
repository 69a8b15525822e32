# An erasure deleted the payloads between its window and a late event

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** An erasure of 1 s reported 11 payloads, and destroyed 100 of 100 frames from 20 s after its window, one of which a hold kept.

**Cause.** Two consecutive loaded results were joined to one range, on the assumption that the entries between them had other types.
The query loads only the record of a late entry, and nothing between the window and that record.

**Fix.** Two results are joined only if every entry between them is loaded, or if both entries are in the window of a selected robot,
where a query skips only other types. Nothing is joined on a fork.

**Cost.** More ranges in the expiry set for forks, and for events that are selected by their subjects.

**Test.** `applies_to_late_events_and_keeps_the_payloads_before_their_entries`.
