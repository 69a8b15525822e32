# An open investigation updates in place

While a robot uploaded its backlog, the page reloaded the timeline every 2 s, and each reload emptied the inspector:
the payload format, open folds, the scroll position and selected text were lost. Meanwhile a pending citation of a robot
outside the selection never changed, because the page polled only the coverage of incomplete robots.

## Rendering again

| Option | Outcome |
|---|---|
| Never refresh the inspector | Not built: "has not arrived" would stay after the arrival |
| Keep each control's state in the store | Not built: it does not cover selected text or scroll positions, and each new control needs code |
| Render in the background, and replace only the sections that differ | Chosen |

A section is compared with a copy of itself from when it was rendered, not with the live node, which the user has changed
since. This is not the default for every list: a kept node keeps its listeners, and some of those hold an event's index, which a
reload changes. The inspector's hold references.

## What to poll

The coverage cannot show that a pending citation became a lost tail, or that an event reached a quorum. So while a
citation, a confirmation or a save is open, the page polls the timeline itself; otherwise it polls only the coverage
of the incomplete robots. Both back off to 30 s.

## One event, two intervals

An answer derives bounds from the time anchors that it loads, and a search loads other ones than a window does. Both
intervals are true. Making them equal would need every route to load the same anchors, whatever the question. The page
instead takes time, bounds and basis from the timeline for every event that the timeline has, which added one byte per event.

## The schema of a cited message

Only selected robots bring their retained entries. A search backwards for `cbb.schema:TYPE` was rejected, because for a
robot without schemas it covers the whole history. The page asks for the timeline of that robot at that instant, which finds
retained entries through their index. A bundle cannot be asked, so there the page uses another schema of the same type and says so.

## Found by the test of the map's link

The test failed in one of two runs, by 0.2 m. The link rounded the cursor to a microsecond, sometimes to just before the
selected event, and the map then showed the previous pose. The link now has the exact value.
