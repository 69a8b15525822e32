# The loss of the newest journal went unnoticed

Found by an independent test of the robot's libraries, by a model.

## How it showed

The file with 50 sealed events was deleted. The next boot reused their sequence numbers, and their window was covered.

## Cause

Recovery took the newest file that exists for the newest that was written.

## Fix

The empty file `N.head` names the newest journal with a durable segment. Without that journal, the robot starts a new
chain, as it does for a damaged head. `clock.toml` is no such evidence, because it is written before the boot is
durable.

## Cost

One file is created and one removed for each journal. The marker is not synced, and a spool has none until this
release has written to it.

## Test

`starts_a_new_chain_when_the_newest_journal_is_lost`.
