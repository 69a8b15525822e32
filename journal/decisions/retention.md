# What retention leaves behind

## Problem

Retention replaced runs of entries by tombstones, and the rest of the system treated an expired hash as equal to every
hash. Scripts against release 0.1.0 showed five results of that and of the way holds were evaluated:

- A robot restored from an old image recorded 50 events at expired sequences. All were acknowledged as duplicates and dropped.
- A hold kept what its query had loaded. That lacked the cited entries that the answer omitted for size, and included
  700 payloads from 11 days later, because the closing bracket was a whole cold block.
- A citation of a deleted entry was `pending`.
- A robot that was off across the cutoff was `expired` in a window of 5 days ago, under a rule of 20 days.
- A finding kept the first 4,096 bytes of a segment for ever. It looked like a race, but the only variable was whether the
  first refused segment already had a payload.

## A record inside a tombstone

| Option | Result |
|---|---|
| Keep each segment's last hash in the tombstone | 32 bytes per 100 ms is 10 GB per robot and year, and segment boundaries mean nothing. Not built |
| Call every such record a fork | Accuses a robot that resends after a lost acknowledgement, and every salvage. Not built |
| Keep it on another branch; report a fork only if its clocks exceed the tombstone's | Chosen |

A replica's old copy must not come back this way, so a record that was received no later than the tombstone is still
dropped: the same rule has expired it. The finding blames no robot, because a tombstone has no signature.

Two relatives appeared. A query removed a tombstone's sequences from what it reads, and with them the new branch. And
evaluation joined the new branch and the remains of the old one across the expired hole, where old receipts then dated new
entries. Bundle version 2 does not join them if the clocks go backwards.

## Unconfirmed receipts on a fork

A record without a confirmed receipt ages from a later extent's, but a forked stream used no later extent at all, so the
promise check (seed 208) found 26 payloads that never expired. Using the extents of the same branch would not have helped, because the
successor had arrived first and was on the other branch; an extent of a forked stream now dates those that it descends from by hash.

Seed 209 then left 27 payloads. An extent takes the latest receipt of its blocks, so one unconfirmed block made the whole extent undated, and
the last extent of a branch, or of a robot that was retired, has no descendant. A unit test showed that with and without a fork. Such an extent
now gets the confirmed time of the pass that writes it, and keeps that date through every rewrite. An extent that has none is rewritten once.

| Where the date is | Outcome |
|---|---|
| In the records, in place of `MAX` | Rejected: the log has `MAX` for them, so their bundles would not verify |
| In the extent's summary | Rejected: searches would skip blocks by a bound that no verifier has |
| The store's modification time | Rejected: that is one clock |
| The 29 unused bits of the policy tag, in steps of 2 s | Chosen; no format changes |

## The entry before the cutoff

Coverage needs the entry before a window, to see that its boot ended cleanly. Ending the `expired` span at the tombstone's
receipt would have claimed coverage without that evidence, and needed a new attested field. Keeping the last whole segment
would have kept the headers of real events for ever. So the last segment is split, and only its last entry stays, with the
seal; it is usually `cbb.shutdown`. Evaluation is unchanged. The cost is that one extent per stream and pass is read instead of
dropped unread, and is rewritten once more when its successor expires. Tombstones that release 0.1.0 wrote have no such entry.

## Holds

Running the hold's query with all context would load every cited segment, and reduce it to excerpts without its anchors.
The hold instead takes the omitted targets from the answer's header, and each replica adds their anchors from its index. Windows are
narrowed twice with the query's own clock model: over blocks, and then over the records of the outer blocks.

## New rules

One merged set of earlier rules and one end time give every change its 7 days, including the removal of a protecting rule.
A time per rule would have missed that case. An unchanged rule does not restart the period, or daily configuration management would
postpone retention for ever.

A rule for a type that no node holds is refused, since a warning would not have saved the events of the intended type. A cluster
without events cannot check a name, and only warns.

## A pass with nothing due

It read every catalogue entry twice to look for replaced extents. A node now remembers, in memory, where each catalogue ended
when no garbage was left, and reads only later entries unless one replaces something. A flag set by the import was simpler, but a
node does not import the catalogues of the sibling shards that share its objects. A pass that deletes still reads everything.
