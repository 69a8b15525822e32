# Tokens delayed a message beyond their timeout

Found by an independent test of the clients and connectors, by a model.

## How it showed

With a depth of 1 and a slow callback, messages were up to 466 ms old, and most had no citation. With `use_sim_time` and
no `/clock`, a message without a token was never delivered.

## Cause

The executor read one token in each iteration, waiting messages ignored the subscription's depth, and the timer used the
ROS clock.

## Fix

Each delivery first reads all queued tokens. After a callback, the messages that a plain subscription's queue would have
replaced are discarded. The timer is steady, and runs to the deadline.

## Test

`test_newest_message_does_not_wait_behind_older_tokens`, `test_slow_callback_gets_what_a_plain_subscription_keeps` and
`test_token_timeout_ignores_simulated_time`.
