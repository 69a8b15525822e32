# Salvage ignored a damaged frame header

Found by an independent test of the robot's libraries, by a model.

## How it showed

One flipped bit dropped 20 events, with exit status 0 and "0 are damaged".

## Cause

Salvage listed only the frames that it could read.

## Fix

It also names each range that a later frame shows to have been durable, and that is neither stored nor acknowledged.
That includes deleted files.

## Cost

None.

## Test

`salvage_names_an_unsaved_segment_with_a_damaged_frame_header`.
