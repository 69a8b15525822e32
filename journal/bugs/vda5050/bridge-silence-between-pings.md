# A silence that ended between two pings was covered

Found by an independent test of the clients and connectors, by a model.

## How it showed

38 s without a state were covered.

## Cause

Silence was checked only at a ping, every 5 s.

## Fix

It is also checked when it ends, and ten times a second.

## Test

`reports_a_silence_up_to_its_end`.
