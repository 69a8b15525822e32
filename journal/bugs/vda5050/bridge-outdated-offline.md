# An outdated `OFFLINE` hid a vehicle's last will

Found by an independent test of the clients and connectors, by a model.

## How it showed

A vehicle was `OFFLINE`. While the bridge restarted, it came online, drove and lost its link. The bridge recorded the last
will, and stayed covered.

## Cause

A last will after `OFFLINE` is ignored, because a vehicle can switch off without closing its connection. That also applied
to an `OFFLINE` from the checkpoint or from before a disconnection, after which the bridge can have missed an `ONLINE`.

## Fix

Only an `OFFLINE` or `HIBERNATING` of the present subscription excuses a last will. Comparing the will's bytes with the
excused one was rejected: a client that reconnects by itself registers the same will again.

## Cost

A vehicle that announces `OFFLINE` and then drops its connection leaves its will in the broker. After the next subscription
the bridge is incomplete until it returns, or an operator publishes `OFFLINE` for it.

## Test

`test_offline_from_an_earlier_subscription_hides_no_last_will`.
