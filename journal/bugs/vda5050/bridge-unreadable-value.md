# One unreadable value hid an emergency stop

Found by an independent test of the clients and connectors, by a model.

## How it showed

A state with `1e+9999` or a lone surrogate was kept as `vda5050.invalid`, without a safety event, and the bridge was
covered.

## Cause

`serde_json::Value` cannot hold either, so the whole document was refused.

## Fix

If the document fails, each value is parsed by itself. A state that is no JSON object at all now makes its instant
incomplete.

## Test

`records_an_emergency_stop_beside_any_invalid_field` and `reports_an_unreadable_state_as_a_loss`.
