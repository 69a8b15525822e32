# A damaged signing key stopped the robot

Found by an independent test of the robot's libraries, by a model.

## How it showed

With a zeroed `signing-ID.key`, the agent exited 2.

## Cause

Only a missing file counted as a lost key.

## Fix

A file that has a bad sector or no valid key counts too, so the robot starts a new chain.

## Cost

None.

## Test

`starts_a_new_chain_when_the_signing_key_is_damaged`.
