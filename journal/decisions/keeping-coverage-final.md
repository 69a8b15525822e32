# Keeping final coverage final

**Problem.** An [independent check](coverage-by-watermarks.md#independent-check) turned final windows into `overflow` without a finding, stalled the watermark with a client that
read no responses, and hid a missing relay by deleting `sources.json`.

## A closed input that returns

| Option | Why not |
|---|---|
| Declare nothing, as for a relay that registers | The ROS 2 node of bad920cf closes its inputs at SIGTERM. Its restart would be covered, against its documents |
| Declare it with a `watermark_violation` | The answer would still have said "final" of a span that the agent knew to be open |
| Expect the input until it returns | `close_input` promised coverage, and every later window would be incomplete |

**Choice.** The signed source list names the input with the guarantee `closed`, and such a robot is covered but not final. That is what `close_input` always meant. `remove_source` ends it.
The recorder chooses which source list before the window a bundle has, so it could omit this one. The bundle then names no source either.

## An event from before its source

A source was blamed only for contradicting its own watermark, and a new source has none. The event that was "within its `max_age_ms`" was the same bug: it was older than the
registration. No design can keep that window: an execution in which the source never registers is the same until then. So each source has a `join_time`, the signed watermark at its registration, and an earlier event
gives the finding. A successor takes its predecessor's time, also across runs, because that absence is declared.

Three more ways led to a silent retraction:

- A dormant producer woke with buffered events, or with old ones within a long `max_age`. Such a producer no longer becomes dormant. One that freezes between a stamp and its write still retracts, with the finding.
- After a crash, the last segment often had no watermark, so the next run knew none. It now reads up to 64 segments back.
- After a reboot, the run knew none either. The clock's start now stands for it.

## A stream's buffer, and unread responses

Both now hold the stream's own watermark, as a partial line already did, so the ordinary timeout names the source.

- A library of bad920cf often leaves `queued` on its last event, and then idles. Holding until the next line would have made it incomplete. `TIOCOUTQ` shows that it has read the response, and 0.25 s of silence after that releases the watermark.
- A write of responses that blocks for 0.1 s takes the stream out of the input queue. A buffer of responses would only have moved that limit. While the stream stays empty, its watermark advances.

## A lost `sources.json`

The chain's last source list is often no longer in the spool, and has neither roles nor sessions. A marker would only show that something is unknown. A copy in `spool/` restores the relays, for a second
synced file at each registration. If both are damaged, a missing relay named `sources.json` stands for the unknown ones. If both are deleted, the directory looks like one of bad920cf.

## The sync before a response

Within `max_age_ms` nothing can be covered falsely: the watermark that would cover the event follows its declaration. Behind the watermark it could, after a power cut at the response, which a test now shows.
The agent therefore syncs only retractions, once for each chunk of input. A source that keeps its bound never waits for that.

## Review of the replaced tests

A model that wrote none of this compared them with their predecessors. The tests of damaged sources, of the zone with a full spool, of a closed input and of a retraction before a crash are at least as strict.
The test of Node.js had replaced the expected failure for any other parent, which remains a bug, so that is `known_issue_span_before_a_new_socket_pair_of_another_parent_is_covered` now.
`known_issue_missing_relay_is_noticed_after_both_copies_of_the_sources_are_deleted` is new. The robot cannot rely on its last source list there, because the spool discards saved segments.
The cluster has that list, and could compare it with the next boot's first one. That needs a rule in both verifiers, and is not built.
