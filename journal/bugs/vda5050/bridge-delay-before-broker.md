# A state that waited for a vehicle's link was misdated

Found by a model, while it fixed the stall between the broker and the bridge.

## How it showed

A state that arrived 5 s after its `timestamp` was dated by its arrival, without a declaration.

## Cause

The bridge's probe measures only its own link to the broker.

## Fix

The bridge compares the intervals between a vehicle's timestamps with those between the arrivals, which needs no
synchronized clock. A state that is over 0.5 s later than the promptest earlier one makes the span from when it was due
incomplete.

## Cost

A vehicle's clock that steps back by less than its interval between states gives such spans too, for 30 s.
After that time a delay counts as such a step. A delay that is
constant from the start, or of a vehicle whose timestamps do not advance, goes unnoticed.

## Test

`reports_a_state_that_is_later_than_the_vehicles_earlier_ones`.

[Watermarks and the cluster's time](../../decisions/bridge-watermarks.md) have since replaced this comparison of timestamps, and its tests.
