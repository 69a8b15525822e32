# Bounded query memory

## Subjects

A subject takes one or two encoded bytes, and 24 to 279 decoded. 120,000 events with 1,000 subjects each took a node to
5.8 GiB, because the budget charged 220 bytes per entry.

| Option | Outcome |
|---|---|
| Charge the subjects to the budget | Not built: bounded, but that export would be refused |
| Share equal lists, or store dictionary indexes | Not built: the first helps only equal lists, and the second leaves 480 MB |
| Treat long lists like payloads | Built. An evaluation keeps the first subject, which names a bridge's vehicle. Encoders read the rest with the payload |

That export now takes a node from 103 to 170 MiB. An unselected robot's
headers are decoded again, a segment at a time, to find the entries that name a selected robot.
Lists of up to 48 bytes per entry stay in memory, so a controller that names one cart pays nothing.

## Slices in every format

Only JSON was streamed in slices, because each file encoder took one whole answer. An encoder now derives its successor
for the next slice, which carries the position, the last timestamp, the schemas and the tracks. MCAP must choose its profile
and topic names before the first message, so a sliced file chooses them from the selected robots and the schemas in force.

A bundle is still refused if one robot's part exceeds half of the memory, or the outlines exceed all of it.
