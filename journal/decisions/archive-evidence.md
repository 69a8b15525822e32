# When the archive counts as evidence

## Problem

Replicas delete their copies because the archive has one. Each of these let that happen without evidence, or hid what
the archive had. They were found by inspection and fault injection, so no option below has a timing.

- An empty mount point is a valid, empty archive. Passes wrote to it, and the replicas dropped their copies.
- A node without `[archive]` refilled all history from its peers, and compacted it to its own disk.
- Reads name a version, so `scrub` passed an object below a delete marker, which a lifecycle rule then destroys.
- A version id of another store is status 400 on MinIO, and only 404 led to the current version.
- An index of extents was "rebuilt" from its empty data file, and the import position stayed. Peers hid this by
  listing their archived ranges, unless they had lost theirs too.
- Nothing showed that a catalogue entry was gone, so an emptied cluster called its robot `not_sealed`.

## Identity

| Option | Result |
|---|---|
| Test for a mount point, or compare the configured paths | Says nothing about buckets, and nodes may mount one volume at different paths |
| A marker with the fleet's id | The node that starts first with a missing mount creates it in the wrong place, and both places then pass |
| A random id, registered by the first writer | The same node makes its wrong place the official one |
| A random id that all nodes must confirm | One dead node stops archiving after an upgrade |
| **A random id that a majority confirms and no node refutes** | Chosen |

The id is the marker's name, so that concurrent candidates need no conditional write and an operator can create it with
`touch`. An archive of version 1 has no marker: a node looks for up to 16 of its oldest objects, and objects if it misses
more than half. Requiring all would let one lost object stop archiving for good. `scrub` does require all before it
writes a deleted marker again.

The check is in the layer of requests, and not at the start of a pass. A retention pass that uploads below an empty mount
point and commits after the remount would otherwise declare the only real copy replaced. It costs two small requests per
upload and one per listing or deletion. Reads that succeed need none.

Not detected: nodes that share one machine and its missing mount before anything was archived, and two live copies of one
archive while neither lacks an entry that its nodes have imported.

## Lost catalogue entries

| Option | Result |
|---|---|
| Gaps in the entries' numbers | Misses the last entry, and recovers nothing |
| The last number in the control state | A Raft command per commit, and it recovers nothing |
| Extents in a footer of each object | A new format, which does not help existing objects |
| **A second copy of each entry** | Chosen. Existing entries get theirs from the scheduled listing |
| **Objects without an entry or an upload marker** | Chosen for the loss of both copies, in a store that imports from nothing |

In the second case the node stays `recovering`. An object does not say whose events it has, so no narrower answer is true.

Deleting orphans reads the catalogue itself. Garbage collection's summary is empty when nothing has been replaced, which
would make a committed object with a leftover marker an orphan once its robots are in another shard.

## Versions

Any failure of a read by version leads to the current version, whose bytes are verified like all others. Matching status 400
was rejected: a `HEAD` has no error body, and the library gives the status only as text. A replica now drops its copy only if
the *current* version exists.

`scrub` is manual and a lifecycle rule is not, so each primary also compares listings with its index every 12 hours. That is
one request per 1,000 objects. A listing has no version ids, so an overwrite is left to `scrub`.

## Lost extents

The manifest's import position becomes empty, in the same write that drops the index. Removing it was the first idea, but a
store without a position adopts the index of an unfinished import at its next start. Writing an empty index first was
wrong too: a crash before the manifest would have made the loss invisible. A counter keeps a running import from
storing its old position, and local compaction from deleting the objects of an index that it has just lost.

## Imports that meet a deleted object

A read that misses an object imports the catalogue, because retention may have replaced it. An import reads too, to find
the branch of an extent that ends inside an indexed one, so a node that had missed a retention commit waited for its own
lock at every start. Reads inside an import now only fail, and the comparison counts as expired; repairing there was
rejected, because it would report every object that retention deleted as damage. The same cycle ran through inserts that
compare with stored records: they awaited an import or a repair whose flush awaited them, so the internal flush now waits
only for queued records.

## Bad sectors

`is_media_error` is the one classification. Files with checksummed frames are read with zeros in place of bad sectors, so
the existing handling of damage applies. That alone is wrong at a file's end, where a bad checksum means a torn write: the
store and the control log would say nothing, and a robot would sign other entries at sequences that it has sent. All three
now tell the two apart. An unreadable audit copy had length 0 for its repair, which then saw the file as grown and never
replaced it.
