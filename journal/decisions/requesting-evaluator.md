# An evaluator that requests its inputs

## Problem

Replicas predicted from summaries what an evaluation would need, and the evaluation could not tell an unread range from an
absent one. A wrong prediction gave a wrong answer, so every prediction was generous: two anchors on each side of everything,
and whole blocks at the ends of a window. Retention had a third copy of the same rules, in which a mismatch deleted evidence.

The generosity was also the cost. On 48 servers during a storm, an export's median phases were 39 ms for the lookup, 88 for
proofs and streams, 240 for pulling and decoding the margins and 85 for context, one after another. Locally, an export of 40
robots and 30 s of live data had 240,730 entries for 191,130 events. One of backlog had 286,675, and the planning node wrote 10 MB
of them itself, because a backlog segment has about 600 entries and one crosses each end of the window.

## Design

A quorum states which entries of a stream it holds, and which ranges it has searched for which feature. `Evaluator::poll`
compares that with what is decoded or summarized, and returns requests until no unread range can change a verdict.

| Moved into the evaluator | Deleted |
|---|---|
| A hole that would be a missing span is read, by doubling or bisection | The second lookup by proven bounds, and the test for when it was due |
| An entry's bounds are final once anchors of its boot certainly enclose it | The second anchor on each side, in the regular case |
| Previous and next pose, links, a bridge's history and lookahead | `pose_search.rs`, except for proofs of absence; the copy in retention |
| The source list, the closing watermark, a chain's predecessor, void seals | Their copies in the loader and in retention |

The window lookup still decides what no loaded entry points to: forks, later declarations of a loss, retained entries, tombstones,
the change of zone after a move, and proofs of absence. Context is still a loop of the node, above the evaluators.

`prefetch_does_not_change_an_answer` runs the real store and searches. It found two differences:

- A request for the anchors of a range marked its unread inside as dated too. That was a bug of the new code.
- The `last_zone` of a loss that began before the window was that of whichever earlier entry was loaded, also in earlier releases.
  It is now that of the last entry before the window.

It leaves out the upper bound of an event in a boot without an anchor. The tightest loaded receipt of the boot decides that, and
differs by tens of microseconds between prefetches.

## The margins

| Step | What it removes |
|---|---|
| 1. One anchor on each side, and records in place of blocks at both ends of every window | Live: 240,730 to 222,418 entries, and 252 to 145 runs. One second: 34,116 to 26,541. Backlog: nothing |
| 2. The replica that plans a stream also finds its leaves' ends and sends its margins, with digests in place of payloads | One round trip, three quarters of the margins' bytes, and the second decompression |
| 3. The same for the large records at the ends. The client fetches those as parts | The payloads of 1,200 entries per robot of backlog, in and out of the planning node |
| 4. The check of citations runs beside the read of urgent and rare causes. A window that ended earlier confirms the registry once | Two round trips |

## What failed

- **Step 1 alone saved no measurable CPU** (0.87 against 0.80 core-seconds, on a machine at four times its capacity). The profile was
  as flat as before: sending and hashing the parts, HTTP and waking threads took over half.
- **Proofs before streams**, so that the margins are read once with their leaves' ends, delays the first ticket by a whole phase. The replica
  now asks its own trees.
- **Reading a stripped segment again when the answer lists one of its entries** needed three rules: for targets, for widened intervals, and
  a last check that repeated the query. Sending that segment as a part needs one, and also serves the ends of the window.
- **Skipping the read of a target that is already loaded** missed a fork that was saved after the lookup. A contradicted token now discards
  what the replicas had stated about its chain.
- **A hold first kept every loaded entry.** The archive serves whole blocks, so it kept the headers of a run that it did not need, also
  with the prefetch turned off. The rules now name the entries that they depend on, loaded or not.
