# A rolled-back cluster acted before it had read the archive

Found by an independent test of the operator's tools, by a model. It gave the id of an archived robot to a new one, and
called archived events `recorder_loss`.

## Cause

Having noticed no rollback counted as having none, and an old import position counted as current.

## Fix

A node assigns no id for a request until it has listed the archived control states once since its start. It imports the
catalogue at its start, and again before it reports a loss.

## Cost

A node that starts during an outage of the archive refuses new robots, sites and nodes with status 503 until the outage
ends. No `recorder_loss` is reported from a declaration during an outage.

## Test

`rolled_back_cluster_enrols_nobody_without_its_archive_and_keeps_findings_and_holds_through_the_restore` and
`rolled_back_cluster_serves_the_events_that_were_archived_since`.
