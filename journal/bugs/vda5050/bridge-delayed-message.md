# A stalled bridge misdated messages

Found by an independent test of the clients and connectors, by a model.

## How it showed

The link to the broker stalled for 6 s without a disconnection. An emergency stop was dated 5 s late, and its window was
empty and covered.

## Cause

The bridge dated a message by its arrival. MQTT has no timestamps.

## Fix

Every 100 ms the bridge sends an UNSUBSCRIBE for a filter that it does not have, which a broker must answer
(MQTT-3.10.4-5). A message that follows the answer was sent after the request. That is the earlier bound of its
`Arrival`, so the recorder declares its span if it can be over 0.5 s late. The library sends pings only once a second at
most.

## Cost

Ten requests a second. With a round trip above 0.4 s the bridge is incomplete.

## Test

`test_bridge_declares_the_span_of_a_delayed_message`.
