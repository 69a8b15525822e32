# The record format

## Problem

A third party must be able to check, offline, that an account of a crash is unedited, complete and
causally ordered. Nodes must check the same at 900,000 events a second. `docs/record-format.md`
specifies the result; this entry records why it has that shape.

The prior work below was studied through a survey of abstracts, READMEs and issue threads. Its
figures are its authors', and none was reproduced here.

## One chain per robot, with citations between chains

| Option | What it would cost |
|---|---|
| One totally ordered log (Tessera, immudb) | A sequencer on the write path. Its order is that of arrival, which means nothing after a robot was offline for 45 minutes |
| A hash DAG whose nodes name only their parents' hashes (Merkle-CRDTs, Matrix) | A missing node has no name until its child arrives, and catching up walks the graph one round trip at a time |
| Causal delivery (Kleppmann and Howard, p2panda) | An event waits for everything that it cites, so one offline robot would hold back its neighbours' acknowledgements |
| **A dense hash chain per writer; a citation holds chain, boot, sequence, `hlc` and hash** | A token takes 92 bytes instead of 32 |

With the last, an absence is a range of sequence numbers of a named robot. Replication compares
ranges, and an answer can say exactly what is missing. Citations are resolved after the
acknowledgement. As in Timeweave, a peer's citation also pins the tail of a robot that was destroyed.

## Decisions

| Decision | Alternative, and why not |
|---|---|
| One signature over the chain's head every 100 ms, as Hypercore signs heads | One per entry, as in Scuttlebutt and Bamboo. At 25 µs a check in a batch ([SIMD hashing](simd-hashing.md)), today's fleet would need 23 cores |
| Entry hashes are recomputed, never sent or stored | A hash and a signature are 96 incompressible bytes. A whole backlog event takes 153 |
| A segment verifies alone, and its boundaries mean nothing | Signed batches could not be rebatched. The same events take 209 bytes each in live segments |
| Hashes cover canonical binary bytes | Scuttlebutt's signatures depend on JavaScript's JSON formatting |
| The header holds a salted digest of the payload, as in Bamboo | Hashing the payload inline forbids redaction. Without a salt, `{"brake": true}` can be guessed from its digest |
| Salts derive from one seed per 256 entries | A random salt adds 16 bytes to every entry. One seed per boot would disclose every salt with the first |
| The previous hash is in the *last* block of an entry's hash | In the first block, it would make all hashing serial. Now one block in about eleven is |
| Signatures are outside entry hashes, and every verifier applies ZIP-215 | Re-signing would look like a fork, and batch and single checks could disagree |
| Both branches of a fork are kept, under a quota, as Blocklace suggests | Scuttlebutt ignores the second branch, and Hypercore's readers follow the rewrite. Either destroys evidence |
| `boot` and `durable_count` are in every token | A power loss after a token left the robot would be indistinguishable from a fork |
| Idle robots seal heartbeats, and a clean shutdown is an entry | journald's sealing left idle periods unsealed, which hid truncation (CVE-2023-31438) |
| Bundles hold contiguous ranges, and the verifier filters | journald's indexes could hide entries from filtered output (CVE-2023-31437) |
| A claimed `hlc` is checked against the edges, and proves nothing | A claimed depth of 2^63 - 1 broke Matrix rooms (CVE-2018-10657) |
| No skip links or tree inside a chain | Crosby and Wallach's trees shorten proofs of distant entries. An investigation needs a whole window, and a seal is never far away. The transparency log has the tree |

## What it costs

- Looking up one entry's hash means decoding its segment. Nodes therefore store a keyed 4-byte digest
  of each token, which is enough to resolve citations.
- Entries after the last seal are unsigned; see [the seal interval](seal-interval.md).
- A proof across a filtered entry still carries that entry's header.
