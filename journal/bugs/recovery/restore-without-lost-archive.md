# A restore without the lost archive never recovered

Found by an independent test of the operator's tools, by a model. After following the advice of `cbb restore`, all nodes
stayed `recovering`.

## Cause

The restored state kept the archive's id.

## Fix

A restore whose configuration has no archive clears the id.

## Cost

None.

## Test

`cluster_that_is_restored_without_its_lost_archive_records_and_logs`.
