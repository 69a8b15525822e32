# The workbench dropped what the commands say

**Found by** an independent test of the workbench in Chromium, by a model. The tests are in `web/tests/`, and each failed on the
build before its fix. The fixes cost one more request for the form's map, and polls for robots with a fork or an unclean restart.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| "No urgent events" from a stale node; lists ended silently at 12 and 100; a history with a pending citation read as whole | The page ignored `possibly_incomplete`, `truncated`, `limits_reached` and `search_complete` | It shows them | `caveats` |
| The report called the record complete for a mistyped type or an absent robot | The page and the report each had a list of caveats | One list, in `caveats.rs`, which the timeline's header carries | `caveats` |
| "9 more events" opened to one or two | Other robots' events of the type filled the request's limit | Requests continue until the fold is full | `caveats` |
| With a filter, an outdated pose was solid for 2 s | The absence of a later pose was taken as evidence | Such a pose is hollow at once, and has its age | `map` |
| A salvaged, revoked or wiped robot was drawn twice, the untrusted pose solid; no fork label among over 8 robots | One marker for each track | A later pose replaces a track that has ended. Untrusted and forked poses are always labelled | `map` |
| Report markers left the figure | They were only stacked upwards | Each takes the nearest free position inside | `map` |
| An open page missed salvaged events and a further branch | It compared only missing spans, and took `fork` and `unclean_restart` as final | It compares event counts too | `updates` |
| "On hold" stayed; a new tab got a revoked token; a report was saved after the sign-out, and its failure was hidden | State that was read once | Each is checked again | `updates` |
| The form offered today's map for a past date; a change of site shifted the default window | The map was read without a time; local times were copied | The map follows the window; unedited instants are kept | `question` |
| "Incomplete: fork" read "complete: fork" | Something drawn later covered its start | The label is the reason alone | `records` |
| A path's files began with `-`, and had a coverage in 1970 | A path has no selection | They are named `path-`, and CSV has no coverage file. Other formats still embed the empty summary | `demo` |

"drops a caveat that no longer holds" changed the response's `registry_confirmed`; it now adds the caveat to the header too.
