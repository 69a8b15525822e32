# `explain` calls a backdated event later

**Found by.** An independent test of the fixes, by a model.

**Symptom.** An event with `age_ms` "happened after" one that it preceded by 3 s.

**Cause.** A chain proves the order of recording, and only observed events have that caveat.

**Fix.** Not attempted.

**Test.** `known_issue_backdated_event_is_not_called_later`.
