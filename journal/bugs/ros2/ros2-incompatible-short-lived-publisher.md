# A short-lived best-effort publisher was lost silently

Found by an independent test of the clients and connectors, by a model.

## How it showed

Beside a reliable publisher, a best-effort one existed for 20 ms. The brake received its stop, the record lacked it, and
the robot was covered.

## Cause

Between two polls of the graph the node saw only publishers that matched one of its subscriptions.

## Fix

Each publisher causes a `matched` or an `incompatible_qos` event in each subscription. An event needs its own publisher in
the graph within 0.5 s, or it is declared as a loss. This replaces the comparison of a `matched` event's counts, which
missed a publisher that ended while its event was being handled, and declared one that started as another ended.

A permanent best-effort subscription would match every publisher, but would also receive every message twice.

## Test

`test_publisher_that_ends_between_two_polls_is_declared` and `test_listed_publishers_of_each_offer_cause_no_loss`.
