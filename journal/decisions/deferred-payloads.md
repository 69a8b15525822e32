# Deferred payloads

## Problem

A robot's camera and lidar produce about 10 MB/s, and its share of the network is far smaller. Investigators need the seconds before an
incident, with true times and under the robot's signature. The bytes arrive minutes or hours after their entries, or never. Once
saved, they need everything that records have: a quorum write, repair, shard moves, the archive, restores, holds, site scope and expiry.

## Where the bytes are stored

These options were compared on paper. Only the last was built.

| Option | Why not |
|---|---|
| Later entries of the same chain carry the bytes | A chain is covered only up to its first hole, so 300 MB of frames would delay the coverage of the live events after them. Holds, scope and expiry would follow the time of the upload, and not that of the frame |
| A blob store beside the record store | It needs its own quorum write, repair, move, archive format, scrub, import and expiry. Each of these has had bugs in the record store that would be repeated |
| The node replaces the stored record by one with the payloads | Replicas compare ranges by their hashes, which do not change, so repair would not see a difference. Archived objects would be rewritten |
| One record for each frame, in a stream of its own | The frames are not adjacent in the chain, so each is a range. The control state lists archived ranges, and repair compares them |
| **Slices of the chain in a stream of their own** | Built |

A payload segment is an ordinary segment in which the roles are swapped: the deferred entries have their bytes, and the others only their digests.
It has the chain's sequences, hashes, headers and types. Consecutive ones therefore join to one range, and expiry judges a payload by the header of
its own entry, so holds and rules need no new code. The cost is the second copy of the other entries' headers and digests.

`Store::list_streams` hides the new class, so that every reader of evidence ignores it by default. Repair, the archive and the import ask for
all streams.

A node does not check that the entry exists when the payloads arrive, because the entry can be in the backlog or the archive. A reader
accepts bytes only by the digest in the signed entry, so a false payload segment can waste space and cannot change an answer.

## How they reach an answer

Merging the bytes into the records before the evaluation would have passed the limits of a segment, and would have made every verdict wait for
a second quorum. They are attached after the evaluation instead. A bundle has them in sections of their own, keyed by digest.

A descriptor as the entry's payload would have needed no flag, but earlier readers would have shown it as the payload.

## The robot's buffer

A ring buffer on flash survives a power cut without a capture, but 10 MB/s are 864 GB a day, which wears out an eMMC within months. The buffer is
therefore in memory, and a capture or a clean shutdown writes it.

A capture uploads every deferred type. With one type at a time, two captures of one window would send two different segments for the same
range, and a node keeps only the first.

A segment is written or sent only after its entries are durable. Otherwise a power cut could give their sequences to other entries.

## Streamed records

A large export takes regular records from the replicas without loading them at the coordinator. The first version streamed a record unless it had a
deferred entry of a selected type. Seed 1 of the simulation's payload runs then found a saved payload that an export lacked: its entry was context, in a
streamed record. No record with a deferred entry is streamed now. Such a record can still be skipped.

## Searches

A step of a scan sizes its work by the index, which does not know the sizes of deferred payloads. A condition or a selected field gives a small result, so the step
reads the captured payloads for those. A column of payloads could exceed the limit of a message, so it has none, and the scan warns. Charging each record with a deferred
entry an assumed size was rejected, because nearly all such payloads are never captured, and every scan of those robots would take many more steps.

## Measurements

With 150 events/s and 10 MB/s of frames from one agent, the p99 of an acknowledgement was 135 ms without frames, 133 ms while deferring, and 137 ms during the upload
of 300 MB, which took 3.8 s over loopback. A record call with a frame of 333 kB took a median of 0.7 ms in Python with the embedded library, and 6.8 ms through the agent's socket. All are
single runs of the test profile, on a machine with a load of 100 to 180.

## Sweep

The simulation's payload runs passed for 87 of the seeds 0 to 87, and for the extended seeds 0 to 9 and 14 to 29. In seed 87, a recovery run, the 39 ms before the test's
initial restart of one robot stayed a `recorder_loss` after every disk was imported. That seed passes since later changes to the recovery. Its cause was not traced.
