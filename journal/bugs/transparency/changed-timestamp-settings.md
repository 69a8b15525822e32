# New timestamp settings waited for the old interval

Found by an independent test of proofs and access, by a model. After `--interval 1d`, a corrected interval or URL had no
effect for a day.

## Cause

The attester slept without watching the settings.

## Fix

A change of the settings ends the sleep.

## Cost

None.

## Test

`changed_timestamp_settings_apply_before_the_old_interval_ends`.
