# A mistyped vehicle outlasted a restart

Found by an independent test of the connectors' fixes, by a model.

## How it showed

One run with a mistyped `--vehicle` left the bridge incomplete after the option was corrected.

## Cause

The checkpoint had every expected vehicle.

## Fix

It has only those about which the broker has delivered a message.

## Test

`carries_only_observed_vehicles_into_the_next_run`.
