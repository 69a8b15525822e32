# Streaming exports and queries

## Problem

One node relayed every byte of a bundle, so an export took as long as that node's link: 0.67 s for 41 MB. `cbb query` of the
same events moved five times the bytes, as JSON, and took 2.7 to 3.0 s.

An earlier step had moved the evaluation of large exports to the replicas. Each returns an *outline* of a robot, from its headers,
and later encodes that robot's sections from the stored segments. It merges segments only if their envelopes exceed a sixth of their
size, because merging decompresses and compresses every payload.

## First design: outlines and receipts (replaced)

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

### Measurements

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

### What failed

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

## Second design: streamed entries and signed parts

The outline design still decoded every header on a replica, looked up every citation, and sent nothing until both had ended.

A replica now reads only the *metadata* of a robot's records, and returns the runs that are certainly inside the window, with their
anchors, receipts and citation digests. The planning node decodes the entries around those runs with the ordinary evaluation, and
checks that their hashes link to each run. If they do not, as after a fork, it decodes the rest too. The client fetches the runs as parts
while the node gets proofs and causes. Outlines, their service, the page cache, receipts of sections and the manifest request are gone.

| Question | Choice | Alternative |
|---|---|---|
| Who evaluates an export | The planning node, on about a sixth of the entries | A plan without any evaluation, and claims by the client. **Not built.** `/v1/export` has its counts in headers, so a node would decode everything for it. And a replica cannot know which of its withheld entries another robot cites |
| How the manifest binds bytes that do not exist yet | It lists an id per section, derived from the ticket. The replica signs the id and its bytes. So order and removal are bound, without a last round trip | Receipts, above |
| Receipts of streamed records | In the registry. Replicas can differ, and the log can raise them after the ticket is issued | In the ticket: no part could start before the proofs |
| Bytes before the result is known | A *prefetch* frame after the audit. The final list repeats the tickets that still hold, and the client drops the others, so a retry needs no new state | Voiding sections in the format |
| A fork between plan and part | The replica follows the hashes back from the ticket's last one | Refusing a forked stream, which failed the export |
| Citation status | The stitcher's own verdicts, in buckets of 512 entries, saved but not shared: a peer may have examined another branch. A bucket with a pending, expired or mismatched citation is looked up | Its `settled` set, whose silence does not mean `resolved` |
| `event_count` in the claims | Absent with parts. Metadata cannot tell an unknown `cbb.` type from an event, so a lying robot could have made bundles fail | Decoding every header |

### Measurements

Three nodes and the client share one 8-core virtual machine. The site has 400 robots with 10% citing events. Each cell has three alternating
runs of eight commands, of 37 to 39 MB by robot. Release 0.1.0 is a release build; the others are `fast` builds, which are about 10% slower,
and the last has frame pointers. Each version recorded its own data, so zones selected 42, 53 and 51 MB.

| Median ms; server core-seconds | Release 0.1.0 | Outlines | Streamed entries |
|---|---|---|---|
| `export` by robot | 161, 165, 131; 0.53, 0.56, 0.45 | 207, 187, 174; 0.64, 0.58, 0.55 | 146, 158, 142; 0.48, 0.51, 0.47 |
| `export` by zone | 169, 177, 147; 0.61, 0.64, 0.49 | 246, 239, 199; 0.92, 0.84, 0.74 | 217, 206, 199; 0.73, 0.66, 0.66 |
| `POST /v1/export` | 196, 188, 170; 0.52, 0.47, 0.44 | 189, 202, 162; 0.52, 0.55, 0.42 | 192, 156, 191; 0.46, 0.40, 0.46 |

**The targets of a fifth of the release's CPU and half its latency are missed: both are about equal to it.** The gain is that parts start
after the lookup and one read of metadata, which matters where a link bounds the transfer. That was not measured here.

| Step, beside outlines at the same time | Core-seconds, new against old |
|---|---|
| Metadata in place of headers, verdicts, signed parts | 0.66 and 0.68 against 0.68 and 0.71 |
| Narrowing the ends from blocks to records, and not parsing unchanged segments | 0.60 against 0.73, one run |
| Batched digests of withheld payloads and early encoding of the plan's sections, less the cost of rare causes; other changes to the store landed between | The table above |

### What failed

- **The first step gained nothing.** The guess was that headers and citations were most of the cost. But the index names whole blocks, so 36,000
  of 194,000 entries lay outside the window, and the planner now decompressed and hashed those twice: to evaluate and to withhold them.
- **The profile is flat.** After narrowing: decoding and encoding the ends 23%, of which the site's controller, read for its `subjects`, has 9,000 of
  30,000 entries; reading and parsing records 16%; the HTTP connections 11%; hashing, copying and concealing the parts 10%; and much of the rest
  wakes threads. SHA-256 of the parts alone takes 0.035 core-seconds on this machine. Next would be: streaming a robot that is read only for
  `subjects`, keeping payload digests from the evaluation, one read for adjacent blocks, and reading a part without decoding its summaries.
- **A bundle failed verification under overload**, with a listed entry whose payload was withheld. Skipped anchors were attached to the entries on both
  sides of their run, which gives the tightest bounds. A verifier compares each anchor at its own entry, and with a reply of a second it keeps another
  one, some hundred microseconds looser. Each skipped anchor now has a placeholder entry. The failed bundle was not kept, so this cause is from reading
  the code; `node_computes_the_verifiers_bounds_from_anchors_with_slow_replies` fails without the fix, and one run of
  `overload.toml --scale 2` then passed its audit.

### A false `mismatch` past the context budget

The promise check found acknowledged entries of a forked robot cited as `mismatch`. Past the budget, replicas confirm tokens by digest and only
the causes of urgent and rare events are read. That read was assumed to make no other entry necessary, but it returns every branch's segment at a
sequence, and segment boundaries differ between branches. So it added entries that contradicted confirmed tokens, and no round followed.
Now a round follows every read. One token per round would walk staggered segments one at a time, so the first such contradiction reads all targets in
that chain. Letting `omitted_targets` override the contradiction was rejected: it lists sequences, so a forged token at the sequence of a genuine one would
be `resolved`. Without a quorum no read rules out another branch, so both verifiers then report `unchecked`. The added round's cost was not measured.

### Every cause by default?

`--all-context` is the other side, built on the same path. With 10% citing events it took 447 ms and 1.6 core-seconds against 146 ms and 0.48,
and with outlines 594 ms and 2.5. When every event cites, it took 1,564, 1,517 and 1,341 ms and 5.1 to 5.7 core-seconds, against 345, 344
and 387 ms and 0.8 with 99,000 citations attested; another benchmark shared the machine then. So it is not the default.
The budget goes to the causes of urgent events, and then to those of types that at most one in
250 of a robot's entries has. `cbb export` says how many causes are only attested, and reports take all.
