# A crash lost a zone change, or the declaration of a late event

Found by an independent test of the robot's libraries, by a model, and by a later run of its fuzzer.

## How it showed

A zone change waited in the pipe of an agent that was killed. The robot was `elsewhere` for its new zone after the
restart.

An agent was killed right after its start, when it had answered three events from its downtime. Their time was covered
without them.

A later test found that a lost pose or retained value leaves the old one in force in the same way.

## Cause

The next boot knew only that events after the last written entry can be lost. It continued that entry's zone, and
could not know that a lost event was older.

## Fix

Before it answers, the agent writes to `loss.toml`, without a sync, what the spool lacks: a new zone, the start of a loss that precedes
the head, or the time of a retained event. A boot that lacks the entry continues that zone, or declares the loss. The C and Python clients report an
unanswered request themselves.

Rejected: answering only after a sync, because clients wait 10 ms for a token and such events would get none. Having clients keep answered
requests does nothing for stdio. A `cbb.overflow` after every crash would add a second reason to each unclean restart.

Tried and undone (63229a5a): clearing the zone after every crash. That covered unanswered lines too. But a crash that lost nothing then
selected the robot for every zone, hid its events from `search --zone`, and let an outdated `cbb robot locate` make it `elsewhere`.
That commit had also changed the kill in `covers_a_robot_that_restarted_elsewhere_without_exporting_its_entries` to a power cut; the kill is restored.

## What remains

This left unanswered lines, poses and power cuts, which [two markers](state-lost-in-crash.md) now cover.

`loss.toml` restores a declaration only within one boot of the operating system, so an answered one is now [synced](declaration-lost-before-reboot.md).

## Cost

Such a request waits for one write to the page cache; if the file system hangs, once for 2 s.

## Test

`keeps_the_zone_of_an_event_that_a_crash_lost`, `confirms_no_retained_value_whose_successor_was_answered_and_lost_in_a_crash` and
`names_the_span_of_a_late_request_that_was_answered_and_lost_in_a_crash`.
