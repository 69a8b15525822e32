# A crash can lose a zone change, or the declaration of a late event

Found by an independent test of the robot's libraries, by a model, and by a later run of its fuzzer.

## How it showed

A zone change waited in the pipe of an agent that was killed. The robot was `elsewhere` for its new zone after the
restart.

An agent was killed right after its start, when it had answered three events from its downtime. Their time was covered
without them.

## Cause

The next boot knows only that events after the last written entry can be lost. It continues that entry's zone, and
cannot know that a lost event was older.

## Fix

None. Clearing the zone at every unclean restart was considered and not tried: most robots are switched off without a
shutdown, and their later events would have no zone for `search --zone`. For a late event, the client would have to keep
each request until the agent reports it durable, which the protocol does not have.

## Test

`zone_change_lost_in_crash_leaves_old_zone.py` and `late_event_lost_in_crash_is_covered.py` in `known-issues/cases/` are
expected to fail.
