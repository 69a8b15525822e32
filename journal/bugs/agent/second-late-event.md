# A second late event was misdated in a covered window

Found by an independent test of the robot's libraries, by a model.

## How it showed

Two events of one moment were reported after 1 s and 8 s. The second was listed 8 s late, in a covered window.

## Cause

The writer skipped the overflow entry if the event's own time was already declared.

## Fix

It skips it only if the whole span up to the entry is.

## Cost

Late events between prompt ones take two more entries each.

## Test

`declares_the_span_up_to_each_late_entry`.
