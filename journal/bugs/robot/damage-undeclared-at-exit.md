# A short run did not declare a damaged segment

Found by an independent test of the robot's libraries, by a model.

## How it showed

The agent dropped the segment and exited 0. No `gap` finding appeared.

## Cause

The shutdown waited for saved entries, and not for the holdings.

## Fix

If entries are missing, the shutdown sends the holdings, and waits for the answer to a later time request. Without it
by the drain timeout, the agent exits 3.

## Cost

One more round trip at each shutdown of a chain with a gap.

## Test

`declares_a_segment_that_is_lost_just_before_the_end_of_a_shutdown`.
