# A boot on a full disk left no trace

Found by an independent test of the robot's libraries, by a model.

## How it showed

An agent refused 40 urgent events for lack of space, and their window was covered after the next boot.

## Cause

No entry of that boot became durable, so the next boot took its number and followed a clean shutdown.

## Fix

Such a boot creates the empty file `N.unwritten`, which needs no block. The next boot skips a number, which the
evaluation already names `unclean_restart`. Refusing to start was rejected, because only uploading frees the spool.

## Cost

If the file system has no free inode either, the agent can only log an error.

## Test

`skips_the_number_of_a_boot_that_a_full_disk_never_stored`.
