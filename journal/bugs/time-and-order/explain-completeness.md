# `explain` omitted causes, and called its search complete

**Found by** an independent test of the read path, and a review of the code, both by models.

| Symptom | Cause | Fix |
|---|---|---|
| A robot's saved emergency stop was no ancestor, once later citations of it were pending | The highest *cited* sequence stood for the earlier ones | Only a resolved entry before any fork does. An unresolved citation makes the search incomplete |
| `explain A B` missed a path beside a pending citation | The search excluded the citing entry, with all its citations | It excludes the edge, and at once all citations of entries that no replica holds |
| `search_complete` across a hole or a tombstone | Replicas returned no citations for entries that they lacked | They return what they lack, unless its `hlc` or receipt precedes the goal |
| A complete path was not `proven_by_hashes` | The first path found could cross unread entries | `relate` first searches linked runs only |
| `--at` meant another moment after a move | It used the time zone of the latest site | It uses the site of that time |

A first fix of the last one took the latest site that fits. After a move to the west, an hour of local times fits both sites, so
such a time is now refused with a request for its offset.

**Cost.** A path search makes one more call for each unresolved citation on a candidate path.

**Tests.** `investigation::explain_gaps`, and `path_search_is_incomplete_across_expired_entries`.
