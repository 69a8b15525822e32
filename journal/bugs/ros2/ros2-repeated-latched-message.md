# A clean restart of the agent recorded a latched message twice

Found by an independent test of the clients and connectors, by a model.

## How it showed

One emergency stop was listed at 0 s, and again at 3.45 s in a covered span.

## Cause

At a new boot the node repeated every entry younger than 5 s, and without its age. The same guess took an older entry
as durable, which a stalled flash refutes.

## Fix

The agent's status says whether the boot follows a shutdown, and how many entries are durable. Only an entry with neither
proof is repeated. Every repetition within a chain, also of a refused message or by a `RecordingPublisher`, states its
age, so the span from the publication to the entry is incomplete.

## Cost

A message from the last second before a crash, or from the downtime after it, can still be recorded twice, in an incomplete
span. A late entry can be followed by an overflow entry, and a `RecordingPublisher` confirms no value after that.

## Test

`test_restart_of_the_agent_repeats_only_a_latched_message_that_it_may_have_lost`.
