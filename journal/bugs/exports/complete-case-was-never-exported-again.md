# A complete case was never exported again

**Found by.** An independent test of the clients on real processes.

**Symptom.** The saved bundle kept a citation `pending` after its target had arrived, lacked an observer's later upload, and stayed complete after a late event had made its robot incomplete.

**Cause.** Only incomplete and suspended robots, absent payloads and forks were watched.

**Fix.** Each open case repeats its query at intervals that double from 1 s to 5 minutes, and is exported again if the spans, the number of events or the number of pending citations differ.

| Option | Why not, or why |
|---|---|
| Watch only cases with a pending citation or with coverage that is not final | Final coverage can be withdrawn, and an observer is in no list of a `--robot` answer |
| React to findings | `watermark_violation` exists only in an answer, and a relay's loss has no finding |
| Follow the event stream | No filter by type finds an observer's event or a cited one, so each site with a case would deliver all of its events |
| Repeat the query (chosen) | It needs no list of causes. Intervals double from 1 s to 5 minutes, so a change is noticed after about as long as the case has been unchanged |

A comparison skips deferred payloads and proofs, and ignores an answer without a quorum. It remembers its last result, so an export that is not better than the saved bundle is not repeated.
The cost with many open cases was not measured. The comparisons of one trigger share a queue that pauses for nine times the duration of each.

**Cost.** One query for each open case every 5 minutes, in at most a tenth of the time of one task for each trigger or user.

**Test.** `complete_bundle_is_saved_again_when_a_cited_event_arrives`, `complete_bundle_is_saved_again_when_an_observer_uploads` and `complete_case_becomes_incomplete_when_a_loss_is_declared_later`.
