# Query speed

The target is a bundle of 40 robots and 30 s, about 180,000 events and 30 MB, in 150 ms. At the baseline, ca947bb, the
median on `peak.toml` at scale 0.1 was 4.3 s on a loaded machine, and a node's RSS reached 4.3 GB. The current figures are in
[docs/performance.md](../../docs/performance.md#investigations).

Three alternating runs of release builds on `peak.toml --scale 0.1`, on a busy host, compare the baseline with b8bd10a, which
also has the ingest changes. The medians were 877, 455 and 688 ms against 266, 287 and 266 ms, and the p99 values 3.2, 1.8 and 2.0 s against
0.6, 1.6 and 1.4 s. Sites have at most 100 robots at that scale, so it understates the largest change below.

Unless it says otherwise, a figure here is from what `scenarios/investigation.toml` records (one site of 1,000 robots),
kept on tmpfs, on a shared and loaded machine. One change at a time was switched back to the baseline's method in an
otherwise current build, for three alternating rounds of five queries. End-to-end latency varied by a factor of two between rounds,
so the table gives the phase that the change affects, as the median of the rounds and their range.

## The context was ten times the result

One event in ten cites another, mostly of a nearby robot. Forty robots so cite about 12,000 entries, which lie in nearly
every segment of the site, and the baseline read and hashed all of those segments to list them.

| Option | Server CPU | Outcome |
|---|---|---|
| Load every cited segment (baseline) | 4.0 s until it failed | Refused: over the query memory, then 768 MiB |
| Load them 48 chains at a time, and keep only the cited entries (`--all-context`, 1248940) | 5.1 s | 1.9 s, peak RSS 389 MB; two queries |
| Past a budget, compare the tokens with stored digests, and list only the targets of urgent events (be636b7) | 0.8 s | 0.25 s, peak RSS 352 MB |

The last is the default. This changes the answer and not only its speed: every citation keeps its status, but most
cited events of unselected robots are no longer listed, and a bundle only attests that they match. The summary counts
them. Small investigations, and those in small sites, are within the budget and unchanged.

## Each change by itself

| Change | Measure | Without | With |
|---|---|---|---|
| Encoding jobs share decompressed segments; each 2 MiB job used to decompress one segment of every robot | CPU of a JSON query, ms | 2,450 (2,390 to 2,594) | 1,034 (942 to 1,152) |
| The index holds the seals that end stays, and any other seal costs a small read instead of a block | `survey` and `seals` of a zone export, ms | 298 (219 to 489) | 77 (65 to 109) |
| An export does not sort, since a bundle states no order | `order`, ms | 65 (62 to 82) | 14 (12 to 17) |
| Log proofs come first, so runs are read to the ends of their leaves at once | `align` on live data, ms | 42 (37 to 49) | 13 (12 to 17) |
| The survey descends by monotonic time, and skips unrelated robots at the root of their index | `survey` over 45 s of backlog, ms | 23 (18 to 30) | 12 (10 to 14) |
| Cited tokens are checked during decoding, from the records' metadata | `context`, ms | 36 (25 to 40) | 22 (19 to 31) |
| Decoding in jobs of 384 KiB instead of one per robot | `decode`, ms | 122 (104 to 195) | 103 (69 to 113) |
| No outer anchor block if the bracket has an anchor | CPU of a live export, ms | 1,086 (1,014 to 1,358) | 1,252 (1,114 to 1,280) |

The last three ranges overlap, so their gains are not established; the last should save a sixth of the entries, and showed nothing.
The survey's old cost grew with the outage, which is 60 times longer in `peak.toml`.

These were not measured by themselves: a winner tree in place of the sort's binary heap, SIMD base64 and hex, table
rows built on several threads, and a client that receives the body on the connection's thread. Before the last, a download
ran at about 300 MB/s, which matches two thread wake-ups per 16 KiB TLS record.

## Memory

- The page zeroing in the baseline's profile looked like the query's buffers. It was the allocator's transparent huge
  pages: without them, three exports took 622 MB instead of 1,931 MB, and 0.3 s of kernel time each instead of 2.9 s.
- The memory budget was a fair semaphore. A waiting query absorbed all free permits, so running queries could not grow and
  failed after 2 s. Growth now has priority, and a query that still cannot grow restarts with one larger reservation.
- A result beyond the budget was refused. JSON results are now streamed in slices of the window. Cutting at a fixed time is
  wrong, because an ancestor with a wide interval can fall into the later slice; a slice ends in its causal order instead.
  Slices of half the budget failed in a site of 1,000 robots, where the blocks at the two ends alone are that large.
- Consecutive slices of 670 MiB took a node to 2.03 GiB. The suspected cause is the allocator, which keeps freed pages for 10 s in
  each arena, so a node now purges them above 1.5 GiB. That query has not been measured again.
- On real machines a zone export in the storm was refused. Every robot with a partly uploaded window was read in full,
  wherever it was, because seals could prove only a whole absence or a whole silence. Such a robot is now named from two seals,
  and the recorder attests its exact holes (f37b98d). One zone export was still refused afterwards, on a machine so overloaded
  that acknowledgements lagged by 16 s. The suspected cause is that a robot is read in full when two replicas' plans differ.

## More nodes than replicas

With three nodes every read is local. With twelve, on real machines, `proofs` took 350 to 800 ms instead of 19, because the
search through a shard's trees transferred one per step, and pages were requested twice whenever a full link delayed them by
200 ms. The shard's primary now does the search in one call, and a page is hedged only when its node has been silent.

## What is left

The profile is flat. Decompression and hashing of the entries are about a third of an export's CPU, and the SHA-256 of its
sections 5%. Live data is also merged and compressed again, which adds about half to the CPU and makes the bundle 77% of the bytes
that the robots sent. Two further steps were not built: not rehashing the inner segments of an export, which its
verifier does anyway, and sending sections before the last robot is decoded.
