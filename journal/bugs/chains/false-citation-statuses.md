# False citation statuses and flags

**Found by** independent tests of the read path and of leads from a review, by models.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| 400 of 400 citations of saved events were `pending`, and a hold lost their targets | `check_shard` ignored that no quorum had answered | The status `Unknown` clears `fork_absence_confirmed`, so they are `unchecked` | `archive_outage_gives_no_pending_citation_and_no_silently_shorter_search` |
| `pending` with `--all-context` | The targets' segments added undated entries to the result after the last lookup | Their citations are looked up too | `looks_up_the_citations_of_undated_entries_that_all_context_adds` |
| `lost_tail` for an expired branch, where the specification and the Python verifier say `expired` | An early return | Removed | `claims_no_lost_tail_if_the_target_can_have_been_on_an_expired_branch` |
| A node with a full disk and one cut link called acknowledged events unsaved | Its failed repair left the response looking healthy | The response is marked as degraded, so the client asks another node | `node_that_cannot_save_what_it_lists_marks_its_response_as_degraded` |

**Cost.** A client repeats a query on another node whenever the first could not save what it read.
