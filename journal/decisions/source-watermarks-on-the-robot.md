# How a robot writes its watermarks

**Problem.** Coverage meant that no loss had been declared. With the agent cleanly stopped, a Python client recorded 20 urgent events and ended. None was
saved, and the robot was covered. Each earlier fix had added a declaration (`loss.toml`, `inputs.json`, a sync before responses), and a crash or a delay could still lose
it. [coverage-by-watermarks.md](coverage-by-watermarks.md) has the reading side.

**Choice.** `SourceTable` has one watermark for each source, and takes all times as arguments. The chain appends the table's losses and then the minimum. Both ends of the line protocol,
`RequestExecutor` and `ClientConnection`, run without I/O, so `crates/robot/agent/tests/sources` drives the real code on a virtual clock.

## Where it differs from the first design

| First design | Built | Why |
|---|---|---|
| Libraries stamp `CLOCK_BOOTTIME` | They stamp the chain's own clock. Other clients use `CLOCK_BOOTTIME`, widened by a tenth of the age | The chain's clock is not slewed, and `CLOCK_BOOTTIME` is, by up to 8%. After a downtime of 60 s, a sound conversion starts 6 s early, which is behind the signed watermark. An honest client would be blamed |
| A source times out by the clock | By the time up to which the agent has executed all input, and in two polls in a row | A paused agent, or a suspended machine, would otherwise declare every healthy client lost |
| A timeout ends a silent producer's connection | The producer becomes dormant, and is a source again from its next request | A client that wakes beside a running agent must not lose its next event. It writes a watermark before it takes that event's stamp |
| A client refuses events until it has registered again | It accepts an event that it has written to an open stream | The agent then either executes the line or declares it. `connect` therefore need not block on a stalled agent |
| The file has no watermarks | It has them as of the last write, and a shutdown writes it | A run that is too short to resolve its awaited sources has no watermark of its own to continue from |
| A loss covers the downtime before a reboot | The next boot skips a number | No declaration can state a start on another monotonic clock |
| A connection without a schema gets an empty one after any loss | Only after a loss of unknown events, and a stream keeps what its program declared in an earlier run | A library of the last release does not repeat its schemas, so every restart of the agent would have left its messages undecodable. An existing export test showed that |
| An unregistered relay lives until the end of its stream | If its process exits first, its inputs get a timeout | With the last release's library, a forked worker still hid the relay's death |

A closed input that is opened again still declares the span since its end, because `open_input` documented that. [That span is not final](keeping-coverage-final.md).

## Wrong guesses

- A watermark on every seal that is 0.5 s after the last one doubled the segments of a robot with one event a second: 128 in 60 s in place of 61. Its idle watermark came just
  before each event. Now the first seal after an idle entry always has a watermark, which moves the next idle entry behind the next event.
- Appending the watermark only in the writer gave each `flush` a second segment. `flush` now appends a due one itself.
- A report behind the watermark waited for the next seal, because only new entries woke the writer. It now wakes the writer, and the retraction is sealed at once.
- A schema that the library repeats after a reconnect had no `queued` field, and so cleared the mark of the buffer behind it.

## Cost

Offline agents with one Python client each, before and after the change, in the dev profile. All ran at the same time for 20 s on a loaded machine. CPU is from `schedstat`.

| Load | Runs each | Agent CPU, before | After | Client CPU, before | After | Spool bytes, before | After |
|---|---|---|---|---|---|---|---|
| 150 events/s of 400 bytes | 4 | 620-654 ms | 530-605 ms | 522-619 ms | 529-609 ms | 539,275-541,957 | 540,640-543,202 |
| Parked | 2 | 63-64 ms | 28-31 ms | 0 ms | 9 ms | 8,920 | 8,920 after a clean start, 9,008 after a crash |

At first the parked agent took 81 ms against 68 ms, for the client's four watermarks a second. The accept loop had a timer of its own, and the thread that samples the streams now does that work.

## Not kept

The agent no longer syncs a declaration before it answers. Within a source's `max_age_ms` that is unnecessary: a crash that loses the declaration also loses the watermark.
A report behind the watermark contradicts its source's statement, and a power cut in the milliseconds before its sync lost the retraction.
[That sync is back](keeping-coverage-final.md).
