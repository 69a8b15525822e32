# A line that waited in a socket pair for a restart was misdated

Found by an independent test of the connectors' fixes, by a model.

## How it showed

The agent's standard input was a socket pair, as Node.js creates it. A line that waited 4 s for the next agent was dated
4 s late, in a covered span.

## Cause

Only a pipe has an access time that bounds the wait.

## Fix

The agent sets the socket's access time, so the next one knows that it is older than itself.

## Cost

A line in a socket which no agent has had dates from the creation of the agent's process, so a slow start or a wrapper is
declared. An older line is misdated, and no fix is possible: a stream socket has no time of its creation or of a write. The
start of the peer's process would bound it, but that of a supervisor would make every downtime incomplete.

## Test

`names_the_span_of_a_line_that_waited_in_a_socket_pair_for_a_restart` and `…_for_a_slow_start`.
`known-issues/cases/line_older_than_the_agents_process.py` is expected to fail.
