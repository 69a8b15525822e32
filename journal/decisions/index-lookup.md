# An index lookup in one round trip

## Problem

Under live load two replicas almost never have the same head. Each difference added a dependent call: to compare branches, to ask the
third replica, or to save entries that only one had. During a storm each such call costs tens of milliseconds.

## Design

| Former round trip | Now |
|---|---|
| Confirming the registry | It overlaps the attempt, which is repeated if the registry was stale |
| Comparing branches | A reply has the stream's four most recent heads. Only a larger lag needs a call |
| Asking the third replica | It is asked with the quorum, and awaited only if the quorum differs |
| Saving entries in flight | If all three replicas are current and only one has an entry under a second old, it is not acknowledged, so it is left out |
| Reading seals, or a few small records | They are attached to the reply |

## Measurements

One debug build served 50 live robots on one machine. Of 20 type queries and 20 zone exports, half of them up to the present, two queries
repeated a lookup and none compared branches in a further call. The planner logs both cases at level `debug`. No storm and no
cluster of separate servers was measured.
