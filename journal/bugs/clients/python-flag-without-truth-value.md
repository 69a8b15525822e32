# A flag without a truth value dropped an event silently

Found by an independent test of the robot's libraries, by a model.

## How it showed

`urgent=` with a NumPy array raised `ValueError`. The event was neither recorded nor declared.

## Cause

The three flags were converted before the method ran.

## Fix

They are omitted with a warning, like other invalid fields.

## Test

`test_event_is_kept_without_its_invalid_field`.
