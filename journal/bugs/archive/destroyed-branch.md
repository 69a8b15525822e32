# A destroyed branch had only the reason `fork`

**Found by.** Independent tests, by models.

**Symptom.** If every copy of a branch was destroyed beside a longer one, its window had no `recorder_loss`. Beside a destroyed longer branch, the unreadable
entries of the intact one could be `recorder_loss`.

**Cause.** A defect names sequences and no branch. The intact branch has the destroyed one's sequences, so there was no hole, and a hole of either branch took the first matching reason.

**Fix.** The catalogue keeps the summary of a dropped extent. Each replica lists those that no copy has replaced by hash, and the record attests their times in `lost_spans`.
The list is in memory, so a restarted replica counts as unavailable for such a chain until it has read the catalogue. A forked chain with both lost and unreadable
entries is `replicas_unavailable` for the window, beside its `lost_spans`. Rejected on paper: another order of reasons for forked chains, which both verifiers would need for version 4 alone.

**A missing object of the intact branch.** Each replica dropped every extent with a missing object that a reported loss overlapped, so the intact branch was given up without a scrub. An indexed extent is now
dropped only if the losses have all its sequences. That leaves an extent inside the other branch's loss, which is `recorder_loss` until its object returns. A replica has then seen that no version of the object exists, which is all that a scrub sees, so this is a limit of the fault model.
A finding that names the extent by hash would only postpone the same verdict to the next scrub.

**Wrong guess.** The first attempt gave no span, and we suspected the replicas' list. A trace showed the span in the plan: the loader adds a second set of omissions to the same
record, and an assignment replaced the spans with that set's empty list.

**Test.** `destroyed_shorter_branch_is_recorder_loss`, `destroyed_longer_branch_is_recorder_loss` and the vector `lost-branches`.

**An extent without a time estimate.** In one run of nine, and more often under load, the intact branch's window also had a `recorder_loss` span. The destroyed branch was then in two extents,
and the last seal of the first one preceded the boot's first anchor. That extent was dated alone, so it had no lower bound. It is now dated by the next linked extent of its boot that has an estimate.
The restart, which we first suspected, was no part of the cause. The test is strict again.
