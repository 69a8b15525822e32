# Whether a forked robot's events are saved

## Problem

Replicas' ranges were compared by sequence. Once the ranges of a forked stream differed at all, as they do while it records, the query read every replica,
counted each record as having one holder, and wrote all of them to a quorum again. One timeout of 1 s then marked the rest `saved: false`:
up to 27,705 acknowledged events in one answer, and several seconds for each query during a drain.

## Options

| Option | Result |
|---|---|
| A longer timeout | Keeps the rewrite of the whole window in each query |
| Ask each replica whether it has the end of each of the others' ranges | One more round trip, and a range does not say at which sequence it leaves another branch |
| Count equal records | Replicas cut a chain differently after a merge or an archive pass |
| **Follow the hash links of the records that were read anyway** | Chosen |

A replica holds a record if one of its linked runs starts no later and ends at a descendant of the record's last entry. One pass in descending order
marks them all. Only what remains, usually the newest segment, is written to a quorum. The third replica's ranges are now also fetched when the first two
differ only by a branch, since the acknowledging pair can include it.
