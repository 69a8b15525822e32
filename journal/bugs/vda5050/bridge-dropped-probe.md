# A dropped probe left the bridge incomplete

Found by an independent test of the connectors' fixes, by a model.

## How it showed

After one congestion of 2 s, the bridge was `overflow` for the rest of its connection.

## Cause

Responses were paired with requests by order. Mosquitto 2.0.20 drops any packet for a client with 1,000 queued ones.

## Fix

They are paired by packet identifier.

## Test

`test_bridge_is_covered_again_after_the_broker_dropped_responses`.
