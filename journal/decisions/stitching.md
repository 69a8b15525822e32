# Where the stitcher gets target hashes

Entry hashes are recomputed, not stored. The stitcher must still compare each citation with its target, and a storm leaves
over 30 million of them. Returning robots upload at different speeds, so the citations of one round are scattered over all the
backlog that has arrived so far.

| Option | Method | Cost elsewhere |
|---|---|---|
| Rehash | Sort each round's citations by target, then decompress and hash every cited segment | None |
| Stored digests | The verifying node writes a keyed 4-byte digest of each entry's token into the record's metadata, which can be read alone | 4 B per event, 2.5% of the stored bytes. A wrong token passes with probability 2^-32 |
| And a memory cache | The primary keeps each stream's latest digests | 32 MB |
| And a ring file (ab290b3) | The primary also appends the digests of uploaded backlog to an unlinked file, which the page cache holds | Up to 1 GiB of disk while backlog arrives |

Each ran once on `peak.toml --scale 0.03` without queries, which has 1.13 million citations, on a shared and loaded
machine with the data on tmpfs. The second and third are what the stitcher falls back on when the later tiers miss. For the
first, a temporary patch sent every miss through `decode_segments`, which otherwise handles only mismatches.

| Option | Records read for targets | Server CPU of the storm, core-s | Drain |
|---|---|---|---|
| Rehash | 509,000 so far | 328 so far, from the start of the run | The run had not ended after 164 s, and was stopped |
| Stored digests | 80,000 | 27.3 | 7.8 s |
| And a memory cache | 32,000 | 31.8 | 7.1 s |
| And a ring file | Under 3,000 | 28.3 | 7.3 s |

Rehashing is out: sorting by target does not help when every round touches most segments again.

The CPU times of the other three are within the noise of such runs. The expectation that the caches would save CPU was not
confirmed, although a read from tmpfs is cheaper than a direct read from a disk. They stay because they remove the reads: one per
14 citations without them, which extrapolates to over two million random reads in the full storm, on a disk that ingest saturates.

The stored digests have a second use. Queries confirm cited tokens with them, which made a large site's investigation several
times cheaper ([query-speed.md](query-speed.md)).

## Pending citations

A citation whose target has not arrived is a row of 36 bytes. A million rows stay in memory; the rest are sorted by target
into chunks on disk, of which memory holds only the sequence range. The files are not synced, because the citing records are the
durable copy. A chunk has 256 rows instead of the earlier 8,192, since each round rewrites the chunks that straddle an
uploading robot's progress; that change was not measured by itself.

`dangling.toml` at scale 0.3, with six citations per event, recorded 60 million citations, of which 33 million were pending at
once. The audit was clean and no node exceeded 839 MB. When the late robots returned, their backlog was acknowledged after
5.6 s and stitched after 27 s. A run with 100 million pending has not been made.
