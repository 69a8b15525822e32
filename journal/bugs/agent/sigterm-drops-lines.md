# SIGTERM dropped the lines in the pipe

Found by an independent test of the robot's libraries, by a model.

## How it showed

An agent on stdio exited 0 without recording lines that were written before the signal, and was covered.

## Cause

The signal cancelled the reader. On a socket, it likewise cancelled a request that waited for the disk, and those
behind it.

## Fix

A stopping agent executes what has arrived. Whenever a session ends, it declares the input that is unread or
unexecuted as lost. It then closes stdin, so that later writes fail.

## Cost

A stop can take 5 s longer if the disk or the reader of the responses is stalled.

## Test

`records_the_lines_in_its_pipe_at_sigterm`.
