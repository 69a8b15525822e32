# The bridge's watermarks and timestamps

**Problem.** The VDA 5050 bridge signed no watermark. Ten seconds into a vehicle's link outage it was covered, and after the next `headerId` the same window was `overflow`.
It dated a message by its receipt, and took a delay of over 30 s for a step of the vehicle's clock: an emergency stop that was 6 s late left its window covered and empty.

## The watermark

| Option | Result |
|---|---|
| One registered source for each vehicle | Rejected without code. Each registration appends the whole source list, so a first start costs the square of the fleet: about 400 MB for 2,000 vehicles, by arithmetic. The table also allows only 2,048 relays, and the bridge 16,384 vehicles |
| One source, whose watermark is the minimum of the vehicles' | Chosen. The mapper needs no I/O or clock, so a seeded test checks it against the vehicles' own log. A declaration carries the vehicle's name. An answer does not list the vehicles |

A vehicle's watermark is the start of the interval of its last state with a consecutive `headerId`. It is not the receipt: a successor can have been created at any time after that start.
An outage of the broker is declared from the minimum, so each vehicle's timeout starts again at the next subscription. A restart needs no stored watermark, because the span from the last signed one
to the next boot is an unclean restart. A checkpoint can be older than that watermark, so a skip after a restart is declared only from the new subscription.

`InputState`, `report_lost_input` and `record_heartbeat` existed only to keep a bridge's entries from covering time. They are deleted.

## The timestamp

A message that waits for 0.8 s and a prompt one from a clock that is 0.8 s behind are the same bytes at the same time. An entry can state a delay of at most 0.51 s in a covered span.

| Option | Cost |
|---|---|
| Compare with the promptest earlier message, and accept a difference after 30 s (`TopicClock`, deleted) | Every lasting delay is covered, with false intervals |
| The same, without the 30 s | A delay that exists from the first message is covered. The baseline must outlast restarts, and a drifting clock needs another threshold |
| Tolerate 2 s of clock error by default | Chosen later; see [relay-clock-error.md](relay-clock-error.md). A delay of up to 2.4 s from a correct clock is covered, and the interval excludes the timestamp. The last release declared such a delay |
| Compare with the cluster's time, and tolerate nothing unless the operator states a bound | Chosen first. A sender whose clock was over 0.5 s behind kept the bridge incomplete, under its name, until it was synchronized or an option was set |

Taken literally, one timestamp of 1970 would make the whole record incomplete. A topic's messages are created in order, so no interval reaches before that of the previous message.
A timestamp that such a predecessor does not corroborate reaches back at most 60 s, inside a declared span.

## Wrong guesses

- The first version used the receipt of a repeated order as the floor for the next order. A repetition can itself be late, so that hid the delay of its successor. Only a message that its timestamp dated is a floor.
- A test expected a young bridge to be `elsewhere`. Each boot of a bridge starts with a missing span, after which an unreported vehicle can be anywhere, so a real bridge is always selected.

## What stays

Orders, instant actions and visualizations have no required interval, so only a successor reveals a lost one. The source therefore has the guarantee `delivered`. The same holds for the last states before `OFFLINE`.
Declaring the time before each `OFFLINE` would make up to 30 s incomplete at every orderly shutdown, although both messages use one connection.

A model that wrote none of this port checked it on real processes; [relay-clock-error.md](relay-clock-error.md) has the results.
