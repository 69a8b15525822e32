# A restarted bridge forgot headerIds and silences

Found by an independent test of the clients and connectors, by a model.

## How it showed

`headerId` skipped 40 across a restart. The part of the loss before the restart stayed covered.

## Cause

The mapper started empty.

## Fix

The bridge writes each vehicle's last `headerId`s and the start of its silence to `vda5050.json`, once a second and when
it stops. The next run checks against them. After a crash they can be outdated, so a skip is declared without a count.

## Cost

One small synced write a second. A restart no longer forgets a vehicle that has gone without `OFFLINE`.

## Test

`test_bridge_is_not_covered_before_a_skipped_state_is_revealed`.
