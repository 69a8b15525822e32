# A plain start of the ROS 2 node left the map unknown

Found by an independent test of the clients and connectors, by a model.

## How it showed

Beside a quiet publisher of another topic, every later answer said that the value in force is unknown for `/map`.

## Cause

The node declares the start of a quiet publisher as a loss. An overflow does not say what was lost, so it ends every
retained value, and a map is published once.

## Options

| Option | Result |
|---|---|
| Record latched messages after the start's losses | Fails as soon as a publisher starts later than the node |
| Record them again | Lists one emergency stop twice, and copies a map of megabytes after each loss |
| Declare such a loss without an overflow entry | Several shortcuts of the coverage depend on that entry's flag, so a mistake would give a false `covered` |
| Record an empty `cbb.confirm:TYPE` entry | Chosen. It changes only the finding, which no bundle claims |

## Fix

The node confirms after any producer's overflow, which it reads from the status. It confirms only a durable, whole message
whose topic has had no loss since. No confirmation counts across a hole, which can hide the entry that it means.

## Cost

Each burst of overflows and each restart of the agent adds one retained entry for each latched source.
The value is unknown for about 2.5 s after an overflow, and until the next message after a loss on its own topic or a stall of the node.

## Test

`test_latched_message_is_confirmed_after_a_loss_on_another_topic` and
`confirmation_restores_a_retained_value_after_an_overflow_but_not_after_a_hole`.
