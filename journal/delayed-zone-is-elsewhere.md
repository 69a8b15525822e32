# A late event's zone does not select its robot

**Found by.** A review of the known issues, by a model.

**Symptom.** An event names a zone at 13.8 s, and its entry follows at 14.2 s with that delay. A window that ends at 14 s lists the event, but with `--zone`, its robot is `elsewhere`.

**Cause.** The location follows the entries' own times.

**Fix.** None. It needs a new rule in both verifiers, and the same in the proof by seals, which shows neither the delay nor the entries after
the first seal past the window, and in the replicas' planning of streamed parts. Changing only some of those would make routes disagree. Ending the window 0.5 s later avoids it.

**Test.** `known_issue_delayed_event_in_a_zone_selects_its_robot`.
