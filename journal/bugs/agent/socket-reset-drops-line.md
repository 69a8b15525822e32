# A reset connection lost its last line

Found by an independent test of the robot's libraries, by a model.

## How it showed

A client ended in the middle of an emergency stop, with a response unread. Nothing was recorded, and the robot was
covered.

## Cause

Only a read of 0 bytes ended the last line, and this read failed with `ECONNRESET`.

## Fix

Any end of a stream ends its last line, in one place for stdio and the socket.

## Cost

None.

## Test

`records_the_partial_line_of_a_connection_that_is_reset`.
