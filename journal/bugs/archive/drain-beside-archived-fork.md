# A drain beside an archived fork slows queries and denies saved events

**Found by.** An independent check of clients' requests under faults, by a model.

**Symptom.** In three of five runs with a drain and a recording fork, requests took up to 57 s, some got 503, and acknowledged events had `saved: false`. None was lost. One run of b6ae856 did not show it.

**Cause.** From reading the code: `list_branch_checks` makes a query save the fork's records again, and `repair_records` times out after 1 s.

**Fix.** None.

**Test.** None.
