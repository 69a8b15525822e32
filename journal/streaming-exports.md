# Streaming exports and queries

## Problem

One node relayed every byte of a bundle, so an export took as long as that node's link: 0.67 s for 41 MB. `cbb query` of the
same events moved five times the bytes, as JSON, and took 2.7 to 3.0 s.

An earlier step had moved the evaluation of large exports to the replicas. Each returns an *outline* of a robot, from its headers,
and later encodes that robot's sections from the stored segments. It merges segments only if their envelopes exceed a sixth of their
size, because merging decompresses and compresses every payload.

## Design

The planning node still surveys, collects outlines, checks citations and gets proofs. In place of the outlined robots' sections it
returns *parts*: tickets that each list about 40,000 entries of one replica.

| Question | Choice | Rejected, without building it |
|---|---|---|
| The manifest needs every section's digest | The sender authenticates each digest in a receipt. Any node exchanges all receipts, and a ticket with the claims, for the manifest. That is one more round trip, and none without parts | Encoding before the plan: the first byte waits for all encoding, and another replica can have other segment boundaries, so its bytes would not match. A signed trailer per replica: it changes the bundle format and both verifiers |
| State | None. A ticket has the sections' descriptions, about 1% of the bytes | Plans in the planner's memory: they die with it, and slow readers pin them |
| Key | HMAC, derived from the recorder key, the user and the sites | The fleet's secret seed, which cannot be rotated |
| A failed part | It resumes at its next section on any node, which relays what it does not hold. That one path is also the one behind a proxy | A request per section: 100 checks of the credential with a majority of the voters |
| The third replica | Robots go to the least loaded live replica. The survey asks only two, so one of those confirms the last hash of each run that the third outlined | Trusting it: it can be alone on another branch of a fork |
| A query's evidence | The query's own, with whole context segments and the index's verdicts, and no proofs. The client's claims must equal the node's | The bundle: its excerpts have attested times and its runs end at log leaves, so the output would differ |

A node still renders when that moves fewer bytes (a type filter, a small or sparse result), when the result exceeds one evaluation, and
when the caller's sites hide part of the evidence.

## Measurements

Three nodes and the client share one 8-core virtual machine and one disk, with `fast` builds. The site has 400 robots. Each command selects 40
random ones for 30 s of data that was recorded live: about 170,000 events, a bundle of 34 to 39 MB, or 158 to 188 MB of JSON. Old and new
alternate three times, with other robots each time. A cell has each run's median, and the slowest command of all runs. Identical runs differ by up to 20%.

With each node's API port limited to 500 Mbit/s by `tc`, and five commands per run:

| ms | Before | After |
|---|---|---|
| `export` | 648, 688, 745; 807 | 351, 338, 360; 413 |
| `query --format json` | 2,594, 2,869, 3,172; 3,546 | 546, 581, 612; 857 |
| `query` as a table | Not run; it moved the same JSON | 529, 592, 645; 790 |
| Server core-seconds of `query --format json` | 1.08, 1.37, 1.49 | 0.56, 0.55, 0.59 |

Without a limit, and with twelve commands per run:

| ms | Before | After |
|---|---|---|
| `POST /v1/export` | 192, 180, 188; 247 | 178, 176, 186; 216 |
| `export` | The same as above | 189, 197, 217; 237 |
| Server core-seconds of `export` | 0.57, 0.56, 0.57 | 0.55, 0.56, 0.63 |
| `query --format json`, in separate runs | 318, 290, 293; 387 | 354, 413, 418; 816 |

A query moves 1.02 times the bundle's bytes. On loopback there is no link to relieve, and the new path is slower: the client opens seven
connections, and a fresh process faults in the memory that a node had warm.

| Later change | Its gain, without a limit |
|---|---|
| Huge pages in the client. Its exit alone had taken 60 ms | JSON: 376, 479, 501 to 354, 413, 418 ms. But the slowest command rose from 602 to 816 ms |
| That, and cheaper table cells | Table: 509, 535, 523 to 402, 404, 455 ms |
| Dividing the check of citations among the replicas | The `context` phase: 53 to 59 ms, to 47 to 52 ms; nothing measurable in total. It waits for the disk, which these nodes share |

## What failed

- **The server's CPU per export did not fall.** The guess was that relaying cost much of it, but three nodes had never relayed: the planner read
  its own copy. The profile is flat. About half is on the query pool: decoding headers for outlines, hashing sections, and encoding again the
  segments at a window's ends, which withhold payloads. A third is direct reads of the records and of the cited robots' digests. A fifth of today's cost needs
  coverage from summaries in place of outlines, and the stitcher's verdicts in place of the check of citations.
- **The first byte still waits for every outline and for that check**, about 100 ms. A section starts with its robot's index in the registry, which depends on
  the context, and a citation can disclose an entry that the section would withhold.
- Parquet differed between node and client: row groups were sized by the mean entry of each segment, and sections merge segments. They now use each entry's own size.
- Parts first used the slots of open queries, and no memory reservation. A slow export held six slots, and buffered sections that nothing counted.
- The client first decompressed each received chunk of a rendered result whole, and kept every payload of an evaluated one. A table of 100 events
  with 4 MiB of zeros each took 1,072 MiB. It now decompresses 256 KiB at a time, and keeps at most 128 MiB of payloads.
