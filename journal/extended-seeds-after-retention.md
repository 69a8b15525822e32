# Two extended seeds disagree after retention

**Found by.** Extended seeds 30200 to 30399 of the deterministic simulation, at 62c381ed.

**Symptom.** In seed 30317, a count is 0 where its query lists 6 events. In seed 30384, an unanchored event's `latest` differs by 1 s between a query and an export.

**Cause.** Not traced. Both resemble the known effects of deleted anchors. Both seeds pass at 037be68a, but a seed's schedule changes with the code, so that shows no regression.

**Fix.** None yet.

**Test.** `cbb-dst --extended --seed 30317`, at that commit.
