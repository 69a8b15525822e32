# A refused schema or latched message stayed lost

Found by an independent test of the clients and connectors, by a model.

## How it showed

A full spool refused both. Long after the outage the replaced limit was in force, and a topic was exported without its
type.

## Cause

Each is recorded once, and nothing repeated it.

## Fix

The last entry of each type and source is recorded again every 2 s until it is accepted. The node does not wait for
tokens, so it compares the agent's status: a refusal, a new boot or a new chain makes the entries concerned due again.

## Cost

Another producer's refusal in the same half second repeats an entry needlessly. A `RecordingPublisher` repeats only what
was refused within its response timeout.

## Test

`test_refused_latched_message_is_recorded_again` and `test_oversized_latched_message_is_recorded_once`.
