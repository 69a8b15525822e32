# The archive: commits without locks, cold queries and expiry

Figures are from a shared, loaded 32-core machine, one run each.

## Commit protocol

Objects are uploaded in one request, read back, and named in a numbered catalogue entry with a random suffix.
Entries commute because generations decide what replaces what. So the store needs no conditional write, a second
primary only wastes an upload, and a restore needs nothing but a listing. A catalogue in Raft would add state per
object. Multipart uploads would leave parts to clean up, and gain nothing at 64 to 128 MiB.

At first a pass threw away a small last object and encoded it again an hour later, always for the same last robots. Now
the writer stays one object behind the encoder, so the last object takes the remainder (efe7aad).

## Cold investigations

40 robots and 30 s in a site of 1,000, with empty caches and 30 ms per request. I expected the depth of the index to
dominate. It took 56 ms. The time went into checking citations, for which the node decoded blocks of most of the site.

| Step | Result |
|---|---|
| Start | 3.82 s, of which 3.13 s for citations; 680 MB read, 20 CPU seconds |
| Token digests beside each extent's blocks, 4 B per event (d7d570a) | 0.94 s, of which 0.25 s; 64 MB, 4.3 CPU seconds |

That is a real trade: 2.4% of the storage bill. More concurrent block reads would cost no bytes, but 680 MB take 5 s
at 1 Gbit/s whatever the concurrency. 6d30293 is the last commit without digests.

Three more faults appeared only at size:

- Decoded blocks stayed uncompressed to save CPU, so an answer that fitted in memory while hot was refused once cold (6d30293).
- A block that spanned a restart could not prove that its robot was elsewhere, so a zone query tried to read the whole site
  and was refused. Blocks now end at restarts and zone changes (6a9edae), at no measurable cost in bytes.
- Log proofs read nearly every link of each skip list level in turn: about 140 reads at 13 months, by calculation. The
  search now descends by time and runs beside the query (b0286a3). A unit test over 17 million trees bounds it at 36 steps.
  A step can be three requests, so a bundle of a 13-month-old window may still exceed 2 s. That was not measured.

## What the first tests of retention and restore found

| Fault | Fix |
|---|---|
| An object was deleted only when all its extents had expired, and the log's extents never do, so no space was freed | Copy the other extents of such an object |
| A record without a confirmed receipt aged by its `hlc` | Use a later receipt, or keep the record |
| A bundle with expired payloads failed verification | The manifest declares their types |
| A `retained` map outlived the rest of its log leaf, so every later bundle of its robot had an unprovable range | Keep the headers of that leaf |
| After a restart the stitcher counted a tombstone as unstitched for ever | Mark it examined |
| A shard that split after the backup had a catalogue that the restored cluster never read | Read unknown catalogues after a restore |
| A restore loses new holds, and retention would have run ten minutes later | Pause it for seven days |

## Left as it is

- A crash leaves uploaded objects without an entry. They are kept, because a lost entry looks the same.
- A damaged object is reported as `replicas_unavailable`, not `recorder_loss`: the store may still have a good copy.
