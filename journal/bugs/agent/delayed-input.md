# An event that waited was dated by its recording

Found by an independent test of the robot's libraries, by a model.

## How it showed

A window was covered and lacked its events, which were dated seconds later: after a pause of an agent on stdio, a slow
start, a `flush` on stalled flash beside a second client, a backlog in a client's buffer, and any wait below 2 s.

## Cause

Separate detectors each watched one kind of stall: an overdue heartbeat, on the socket only, and the age of a client's
buffer, at a reconnection only. None knew how long an event had waited.

## Fix

Each event reaches `ChainWriter::record_event` with bounds on its time. A producer states its own part as `age_ms`.
The agent bounds the time in a pipe or socket by sampling `FIONREAD` every 100 ms and at each read. The entry is dated
back to the later bound, as far as the head allows, and heartbeats and anchors wait while input does. If the entry can
still be over 0.5 s late, the span from the earlier bound is `overflow`.

Rejected: only naming every wait, because one slow sync would then make a healthy robot incomplete. Also rejected: an
interval of its own for each late entry. That needs no tolerance, but every index relies on times that ascend along a
chain.

## Cost

An entry of a covered span can still be up to 0.5 s late. A full pipe can block its producer for 2 s before that write
counts as a wait. The agent has one more thread, wakes ten times a second (twenty with a socket), and makes one more
system call for each read. An agent of an earlier release takes `age_ms` for an invalid field, so it names the span of
an event that waited 10 ms in a new client.

## Test

`dates_an_event_back_or_declares_its_span`, `covers_no_span_whose_input_is_unread`,
`names_the_span_of_a_line_that_waited_for_a_paused_agent` and
`names_the_span_of_an_event_that_waited_for_a_short_restart`. They replace the test of the overdue heartbeat.
