# A crash lost a zone change, or the declaration of a late event

Found by an independent test of the robot's libraries, by a model, and by a later run of its fuzzer.

## How it showed

A zone change waited in the pipe of an agent that was killed. The robot was `elsewhere` for its new zone after the
restart.

An agent was killed right after its start, when it had answered three events from its downtime. Their time was covered
without them.

## Cause

The next boot knew only that events after the last written entry can be lost. It continued that entry's zone, and
could not know that a lost event was older.

## Fix

A boot has no zone if the previous one has no shutdown entry and `clock.toml` shows that the operating system kept running.
A `cbb.overflow` in its place was rejected: it would add a second reason to every unclean restart.

Before it answers, the agent writes the start of any loss that precedes the head to `loss.toml`, without a sync. A boot
that lacks the declaring entry records it again. A client reports an unanswered request itself. Rejected: answering only after a sync, because
clients wait 10 ms for a token and late events would get none; and having clients keep answered requests, which
does nothing for stdio.

## What remains

After a power cut the zone stays. The disk is the same whether or not a change was lost, so the only fix in the writer
is to clear the zone at every such boot. Most robots are switched off without a shutdown, and b6ae856 promised them the
zone across boots: `search --zone` would miss their events every day. A zone change is sealed at once, so it is lost only within
one sync of the cut, or behind a stall. Having both needs a zone that selects but does not exclude, which is a new record format.

A power cut, or a crash of a process that embeds the library, also ends the producer. A late event that is lost then leaves
the same record as one that the producer had not yet handed over: its span is covered, because
[its loss is never declared](loss-declared-in-a-later-run.md).

## Cost

After a crash, a robot is located only by its poses until it names a zone, and `search --zone` misses those events. A request that declares
such a loss waits for one write to the page cache; if the file system hangs, once for 2 s.

## Test

`keeps_no_zone_that_a_line_lost_in_a_crash_can_have_replaced` and
`names_the_span_of_a_late_request_that_was_answered_and_lost_in_a_crash`.
`known-issues/cases/zone_change_lost_in_power_cut_leaves_old_zone.py` is expected to fail.
