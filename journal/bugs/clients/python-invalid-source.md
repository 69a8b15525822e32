# An invalid source lost its event in Python

Found by an independent test of the clients and connectors, by a model.

## How it showed

`record(source=Path(...))` raised a `TypeError`. The event was missing, and the robot was covered.

## Cause

PyO3 converted the argument before the function ran.

## Fix

It is converted like the other fields, and omitted with a warning.

## Cost

None.

## Test

`test_event_is_kept_without_its_invalid_field`.
