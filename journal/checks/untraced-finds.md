# Finds that were not traced

**Found by.** Independent tests of the system and of its fixes, by models.

**Fix and test.** No fix. Each cause below is a guess from reading the code. Only the first row has a test, which is expected to fail:
`known_issue_trimming_to_a_scope_starts_a_span_earlier` shows that cause with a trimmed anchor, and replays neither history.

| Symptom | Seen | Possible cause |
|---|---|---|
| A scoped user's `overflow` or `unclean_restart` span starts earlier than an administrator's | Two random histories; one only since 143f41c1 | `has_verdicts_of` compares reasons, not bounds. Comparing bounds would export more of another site |
| A scoped bundle lists an event of the window that its query does not | One random history | |
| An export marked 115 acknowledged context events of a forked robot `saved: false` | Once, without a fault | |
| Replicas read one archived range of a forked robot up to 2,600 times a minute, and one recovered for over 60 s | Two runs that saturated their store | Uncached reads in `confirm_archived` |
| A `fork` in a signal handler that interrupts `cbb_record` hangs | Repeatedly | The allocator's lock |
| An event was dated 0.177 s late, where 0.15 s is documented | Once, under load | |
