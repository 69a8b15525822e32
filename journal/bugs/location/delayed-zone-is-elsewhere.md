# A late event's zone does not select its robot

**Found by.** A review of the known issues, by a model.

**Symptom.** An event names a zone at 13.8 s, and its entry follows at 14.2 s with that delay. A window that ends at 14 s lists the event, but with `--zone`, its robot is `elsewhere`.

**Cause.** The location follows the entries' own times.

**Fix.** At first none, because it needed a new rule in both verifiers, in the proof by seals and in the planning of streamed parts.
Version 4 of the bundle has that rule; see [coverage by watermarks](../../decisions/coverage-by-watermarks.md).

**Test.** `delayed_event_in_a_zone_selects_its_robot`.
