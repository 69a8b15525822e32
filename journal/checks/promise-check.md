# An independent check of the promises

## Problem

The simulator, its audit and the end-to-end tests were written with the implementation, so they share its
assumptions. `promise-check/` was written by a model that saw only the design, the documentation and
`cbb --help`. Its [README](../../promise-check/README.md) lists the promises, checkers and faults.

## Method

Clients record every request and answer. The checkers then work out, from the history alone, what each
answer had to contain: an event whose `saved` line arrived before a query started must be in that query's
answer, and an event that is absent must lie in a named span. All processes share one clock, so an event's true
time lies between its line to the agent and the agent's answer.

| Need | Chosen | Not chosen, and why |
|---|---|---|
| Partitions | A network namespace for each node, and `ip rule ... blackhole` in a router | A TCP proxy cannot tell which node connects, and cannot drop one direction's packets |
| Installation | `cbb init` and `cbb join`, which also tests the runbook | `cbb cluster start` puts all nodes on one loopback address |
| Power loss, disk errors, clocks | One preloaded library with an undo log | A killed process keeps its unsynced writes. A faulty block device needs root |
| Progress under one fault | Keep the fault until each healthy robot has a new acknowledgement | A latency limit fails on a loaded machine |
| Which node answers | A random first endpoint for each request | A fixed order seldom asks the faulty node, and would have hidden most failover defects |

**Does it detect a loss?** Each checker has a unit test with a planted defect. For the whole path, the shim was
changed once so that syncs returned at once, without effect, for up to 0.7 s before a power loss. That is an
acknowledgement before the sync. Three power losses on all nodes gave 231 violations of
`check_saved_events_survive`.

## Runs

Runs took 45 to 200 s each, on three or five nodes, on a shared, loaded machine. A run of 150 s has about 20 node
faults, 370 robot boots, 36,000 events and 600 answers, and uses about two cores.

There were 24 runs against successive builds, the last of which had b66529c. The last 16 had 248 node faults,
549,000 events and 9,000 queries and exports. **Every run failed.** None showed a lost acknowledged event, an
interval without the true time, a changed event, an honest robot blamed, a tampered bundle accepted, or a
checkpoint that the witness refused. Three runs ended without a final answer, so they say nothing about loss.

| Promise | Defect | Trigger | Fix |
|---|---|---|---|
| Ordered | 19 of 309 answers listed an effect before its cause, and `explain` denied stored paths. A boot without a time anchor merged no token | An offline boot, or the first milliseconds of any boot | 6c0dd25 |
| Provable | The bundle of a forked robot did not verify | A cloned directory | 90ca183 |
| Provable | `export` exited 0 with a bundle that contradicted the log | An enrolment or a finding during the export | 57e14d0 |
| Detected | Acknowledged events of a fork's second branch were absent, and citations of them were `mismatch` | A restored directory | 832fe05 |
| Detected | A gap was never reported | The robot declared it during a power loss, and then stayed off | 0b8f158 |
| Detected | False `clock_anomaly` findings | An enrolment that took over 2 s; a fork | 96a23f0 |
| Recovery | Queries of a whole site failed from then on, because a saved chain was never registered | A new chain during partitions and power losses | dcb7dd0 |
| Recovery | No leader from then on, with all four nodes running: one waited for a node that had been removed | Power loss just after a join | 6e40e37 |
| One faulty node | "Unknown robot", false claims of corruption and `replicas_unavailable`, although two nodes were healthy | The client's first endpoint was cut off from its peers | ae0b12d, 912f6c6 |
| One faulty node | `replicas_unavailable` from every node | A kill during a drain | 9ca0767 |
| Access | A user of one site received another site's payloads as context | A citation across sites | 5c97b8b |

Several needed no node fault at all, only robots that fork, boot offline or cite across sites.

The unreported gap and the lost leader were each seen once, so their absence from later runs is weak evidence.

### The second series

The check did not change. Runs took 45 to 300 s, with a debug binary and without `--time-limits`.

| Build | Clean seeds | Failed seeds |
|---|---|---|
| With 71c4ae2 | 1, 5, 21 | 7 |
| With fe5f1e7 | 1 (on two cores) | 7, 11, 22 |
| With b872586 | 1 (on two cores), 7, 9, 11, 16, 22, 32 | 15, 31, 33 |

| Defect | Trigger | Fix |
|---|---|---|
| A bundle gave `pending` for a citation whose target was acknowledged before the export | A window that reaches the present | 88189c6 |
| A citation of a fork's branch was `mismatch`, and order through that entry was lost | A cloned robot outside the result | 71c4ae2 |
| The leader undid `declare-lost`, so the node could not be removed | A declaration 1.2 s after the node died | f38891b |
| `replicas_unavailable` or `unchecked` with one faulty node | A new chain during an election; a drain | fe5f1e7, aa85326, b872586, ae21054 |
| Exports exited 3 with one faulty node | Restarts; a full disk; a partition during the export | f860482, 9351fb4 |
| A fork's saved events were absent without `replicas_unavailable` | An outage | df52a5a |
| `backlog_pending` after everything was uploaded (seed 15) | An upload just after a revocation | Bug 24 of [fault-testing.md](../decisions/fault-testing.md), after the last run |
| Two robots stopped uploading for good; their events stayed in the spool (seed 33) | An erased disk, after every original node was replaced | Bug 25, after the last run |
| `cbb findings` printed a robot's number in place of its name | A node whose registry was behind | 0b8f158 |
| `cbb audit` reported a missing entry | Power loss on all nodes; seen once | 5e804fb |

**Unconfirmed:** in seed 31 (`--nodes 5 --duration 300`), `cbb scrub` found a truncated block and did not finish within
120 s, which is also how long it waits for a repair. No event was lost. The node had left a shard 13 s
earlier, and never fetches such data, so a scrub no longer waits for it. The seed was not run again. The regression test is
`scrub_expects_no_repair_of_a_shard_that_the_node_has_left`.

### The third series

Another model, which also read none of the recorder's source, added the archive, key rotation, moves, retirement,
revocation marks and the exported files. The machine was shared, with a load of 50 to 100 on 32 cores.
Seeds from 101 ran with `--time-limits`; 101 and 102 used the check without the additions. These builds precede b50445d:

| Seed | Nodes | Options | Robots × events/s | Node faults | Events | Defects |
|---|---|---|---|---|---|---|
| 101 | 3 | | 18 × 50 | 29 | 102,299 | None |
| 102 | 5 | Small limits | 18 × 50 | 19 | 100,825 | None |
| 103 | 3 | Archive, rotation | 12 × 25 | 5 | 10,141 | A, B |
| 104 | 5 | Archive, rotation, small limits | 18 × 50 | 21 | 98,127 | E, F |
| 105 | 3 | Archive, rotation | 18 × 50 | 24 | 94,090 | C |
| 106 | 3 | Rotation | 24 × 50 | 26 | 133,234 | D |
| 107 | 3 | Archive, rotation, only disk faults | 24 × 25 | 19 | 46,246 | C, F, G |
| 108 | 3 | Archive, rotation, three faults of 103 | 36 × 15 | 8 | 30,792 | C, F |
| 109 | 5 | Rotation | 18 × 100 | 10 | 42,144 | None |
| 110 | 5 | Archive, rotation | 18 × 40 | 11 | 34,053 | C, D |
| 111 | 3 | Archive, only flipped bits and old disks | 24 × 25 | 8 | 32,758 | None |
| 1 | 3 | The CI run, once with rotation and once without | 9 × 15 | 17 | 12,960 | None |

The rate is the requested one. The check is one Python process, and reached about 900 events/s at most.

| | Promise | Defect | Trigger | Fix |
|---|---|---|---|---|
| A | Saved | One answer lacked three acknowledged events of a fork's longer branch, and said only `fork`. The final answer had them | Seen once, with flipped bits in a data file and an index of the node that was asked | e036bf4 |
| B | Complete or named | A revoked key gave a second of coverage, and the span before it stayed `backlog_pending` | An upload to an old disk and a stale peer, just after the revocation; seen once | 04532ef, eaf2f2b |
| C | Provable | `export` exited 0 with a bundle that did not verify: a seal named a key that "is not registered" | A key rotation during the export | b50445d |
| D | Keys | The previous signing key stayed on the robot permanently | A power loss during a rotation | 22982a2 |
| E | One faulty node | An export exited 3 after 13 s, without a cosignature | Three successive faults of one node each | Below |
| F | Same in every tier | From the archive, a few context events had intervals that differed by up to 3 ms, or `unchecked` citations. Every interval was true | None | No defect; see below |
| G | Detected | `cbb findings` lacked a finding that it had listed for 5 s | The node that was asked had just returned with an old disk | a8903c3, after the last run |

### The final build

These ran on eaf2f2b, with `--key-rotation --time-limits`, and include 77 boots with a clean rotation.

| Seed | Nodes | Options | Robots × events/s | Node faults | Events | Defects |
|---|---|---|---|---|---|---|
| 103 | 3 | Archive | 12 × 25 | 4 | 7,541 | None |
| 105 | 3 | Archive | 18 × 50 | 17 | 54,878 | None |
| 108 | 3 | Archive, three faults of 103 | 36 × 15 | 7 | 28,953 | F, H |
| 110 | 5 | Archive | 18 × 40 | 14 | 44,595 | None |
| 112 | 5 | Small limits | 18 × 40 | 10 | 28,859 | None |

A seed does not fix the timing, and A and B were each seen once, so their absence is weak evidence.

**F is no defect.** A context event is read with the whole record that holds it, and the archive merges small records into
blocks. So other receipts and anchors bound it, and other entries happen to be loaded with it. The citations of the outermost
context are never looked up: they are `resolved` if the target was loaded anyway, and else `unchecked`. Neither value claims
anything false, and equal values would need the archive to keep every record's boundaries. The checker demanded equality.
`docs/storage.md` already exempted the interval, but did promise equal citations, so that promise was narrowed. The checker lets a
context event differ only by bounds that contain its true time, and by `resolved` for `unchecked` where the target is saved and not
listed. Its first version accepted any status opposite `unchecked`, even a false `mismatch`.
That explanation is from reading the code; the seeds were not run again.

**H:** a citation on a fork's second branch had no `lost_tail` finding 68 s after both of its ends were saved. The
finding appeared once the data was archived and the nodes' stores were removed. The query gave the right status.
No checker requires the stitcher's findings; the comparison with the archive's answer showed it. The stitcher kept its
progress as sequence numbers, so a branch that arrived after another had been examined at those numbers was skipped. It now
examines again what a forked stream gains where its branches overlap.

**E** was a defect. An export gave the cosignature a fixed 8 s once its data was logged, and took that timeout as an outage of
the witnesses. But the leader collects cosignatures, so an election, reads from a paused replica (2 s each) and a failed save all
ran on the same clock: 13 s is 5 s of logging and those 8 s. The run's logs were not kept, so this is from the code and the
figure. The export now asks the leader how long the witnesses have failed, and otherwise uses all of its 20 s. It also no longer
gives up its retries merely because logging took 8 s.

### The fourth series

A third model, which again read none of the recorder's source, added what the check had missed. The binaries were debug
builds, the load was 55 to 120 on 32 cores, and no run had `--time-limits`. The sharpened promises of location, time, loss marks
and retirement outdated no checker: seeds 201 and 203 ran the check without the additions.

| Addition | Chosen | Not chosen, and why |
|---|---|---|
| Area selection | Each robot has a true position on a map whose zones tile the site, and reports its zone, its pose, both or neither. One checker requires selection, and another its cause | Requiring only selection accepts a recorder that selects every robot |
| Withheld payloads | An own reader of the bundle's bytes. A seed stands for (chain, boot, run of 256), and the file must have each recorded payload of that run | Guessing payloads with one bundle's seeds in another finds a leak only where two random exports happen to adjoin. The Python verifier was written with the product |
| Site scope | Investigators of one site ask about the seconds around each move | The role table's random requests make a scoped export about once in 100 |
| Retention | After the faults: three holds, then one type expires, then all, then the holds end. A node loses power during each of the first two passes | During the faults, every other checker would need to know what may have expired |
| Restore | The backup precedes every site, robot, user and hold, so all of them must come from the archive | A backup from just before the loss would not use the archived control state |

| Seed | Nodes | Options | Robots × events/s | Node faults | Events | Defects |
|---|---|---|---|---|---|---|
| 201 | 3 | Archive, rotation | 12 × 25 | 16 | 25,701 | None |
| 203 | 5 | Small limits | 12 × 25 | 18 | 28,615 | None |
| 202 | 4 | | 12 × 25 | 16 | 21,242 | I |
| 204 | 3 | Archive, retention | 9 × 15 | Not counted | Not counted | J; ended by hand |
| 205 | 3 | Retention | 9 × 15 | 4 | 2,667 | K |
| 206 | 3 | Archive, retention | 9 × 15 | 3 | 2,829 | None |
| 207 | 3 | Archive, retention, rotation | 15 × 25 | 13 | 25,540 | J; ended by hand |
| 208 | 3 | Retention | 12 × 25 | 6 | 11,778 | M |
| 209 | 5 | Retention, rotation, small limits | 15 × 25 | 15 | 29,474 | L |
| 1 | 3 | The CI run | 9 × 15 | 8 | 6,279 | None |
| 210 | 4 | Archive, rotation | 15 × 25 | 19 | 33,547 | None |
| 211 | 3 | Retention, rotation | 15 × 25 | 18 | 31,351 | None |
| 212 | 3 | Archive, rotation | 15 × 25 | 17 | 30,079 | None |
| 213 | 5 | Retention, small limits | 15 × 25 | 13 | 28,151 | None |

No fix lies between these runs, so the clean ones do not show that a defect is gone.

| | Promise | Defect | Trigger |
|---|---|---|---|
| I | One faulty node | `cbb query` died of SIGSEGV after it had written its answer. The kernel's record of the instruction matches `pthread_detach` | Seen once; it looks like the C library's race between a detach and the thread's exit |
| J | Recovery | A replica never imported the archive's catalogue again. `retention apply` never returned, and after another restart the node stayed `recovering` | The replica was down while retention replaced and deleted archived objects |
| K | Provable | The witness reported a rollback of an honest log, which `docs/transparency.md` admits can happen | A request of a leader that was cut off from the witness and then paused; seen once |
| L | One faulty node | An export exited 3 after 2.3 s, with a range that was not cosigned | A fork's second branch arrived during the export, and a drain moved shards; seen once |
| M | Retention | 26 payloads of a fork's longer branch remained after every rule had expired and every hold had ended | A cloned robot |

**Do the additions detect anything?** On the first release, seed 208 gave 33 false `elsewhere` verdicts, 7 bundles with seeds of
absent payloads, and M. The new builds gave neither of the first two. Seed 202 had 272 answers about an area, with 320 `elsewhere`
verdicts, and 61 bundles, of which 23 were of one site's users and 9 had a redacted type.

**Uploads just after a revocation** (seeds 399 and 400, each with a cut link) stayed unmarked and gave coverage. A node with a stale
registry saves them as sealed, and queries mark only receipts more than 200 ms after the revocation, because a receipt is an upper bound.
In seed 400 the command took 29 ms, and the backlog was acknowledged 113 ms later. A revocation, also that of `--replace`, now returns only when the
lower bound of the node's time has passed the margin. A smaller margin would mark honest uploads, and waiting for every node would block
a revocation during a partition. Moves and retirements have no margin, and so no such race. The regression test is
`revocation_returns_only_after_the_receipt_margin`.

## Wrong guesses of the check

- It expected every zone name to be accepted. An unknown zone is an error, so the sites now have a map.
- It counted a response that broke off when its node was killed. The API documents that, so the client repeats
  such a request once.
- It expected `explain` to answer a user of one site even when the causes lie in another.
- It expected an answer during an outage to name a robot that had just been enrolled. The design lets that answer
  say `registry_confirmed: false` instead. With only one faulty node, the omission is still a violation.
- Two documented behaviours changed under it, and it followed: a citation whose target's absence cannot be
  confirmed is `unchecked`, and a `--redact-type` that matches nothing is refused.
- Paused processes died of SIGHUP when their process group was orphaned. Each now has its own session.
- It expected exactly one signing key file after a rotation. No document rules out a leftover key that never signed,
  so the checker requires only the deletion of the keys that have signed.
- It expected an `expired` span for an event that a site listed only because its bounds included a move. Spans end at the move,
  so the checker requires one for the events that were certainly in the site, as the other checkers of coverage do.

## Fixes of the fourth series

**I** is avoided by exiting without shutting the runtime down. **J** is in [archive-evidence.md](../decisions/archive-evidence.md), **K** in
[transparency-log.md](../decisions/transparency-log.md) and **M** in [retention.md](../decisions/retention.md). J, K and M have regression tests. No test can force
the race of I, so `clippy.toml` forbids the two calls that detach a runtime's threads.

**L** was an export that gave up after 2.3 s while a fork's second branch arrived. The log counts progress by sequence number, so the
branch looked logged, and five immediate retries ended before the next tree. Those retries now go on for the 20 s that an export
waits for witnesses. `export_is_witnessed_if_a_branch_arrives_just_before_it_or_between_its_plan_and_its_parts` is the regression test.

### The last runs

These ran on a release build of 9ef5f2e, beside a full test run.

| Seed | Nodes | Options | Node faults | Events | Defects |
|---|---|---|---|---|---|
| 207 | 3 | Archive, retention, rotation | 15 | 28,586 | None |
| 208 | 3 | Retention | 7 | 14,715 | None |
| 202 | 4 | | 18 | 21,758 | One answer named a robot `replicas_unavailable` during one fault |
| 209 | 5 | Small limits, retention, rotation | 15 | 29,596 | 27 expired payloads remained on a fork's branch |

Neither lost data or gave a false answer.

- **202.** The logs show that the leader moved a shard to a joining node 2 s after another of its replicas had died, and so still
  counted that one as live. The query came 22 ms later, before the new node served. [announced-moves.md](../decisions/announced-moves.md) has the fix.
- **209.** A fork's branch that was received while no two clocks agreed, and has no confirmed descendant, never got a date.
  The run's directory was not kept, so that cause is from a unit test with the same symptom. [retention.md](../decisions/retention.md) has the fix.
  With it, seeds 209 and 207 (for 60 s) each passed once.

The deterministic simulation passed 10,200 seeds at 9535722 (0 to 3,399, from 10,000 and from 40,000).

## The fifth series

Another model, which read none of the recorder's source, ran the check after the read path, the store, the scheduler, fork findings and
the archive were rewritten. The binaries were release builds, the load was 10 to 50 on 32 cores, and faults started for 80 to 150 s.

| What the check had stopped testing | Change |
|---|---|
| Its bundle reader skipped part sections, so the checks of withheld payloads and seeds saw little of a large bundle | It reads them, and refuses an unknown section |
| No answer during a fault had a window over 3 s, so none had parts | From 40,000 events on, one client reads nearly the whole run, also with redaction and site scope |
| No node ever exceeded its query memory or its context budget | `--query-memory-mib`, "16 MiB" below. It found O. The check does not observe whether a result spilled |
| A forked chain has one finding | `check_fork_has_one_finding` |
| A truncated audit log skipped its checker; `--cluster` accepted a status that omitted nodes | Both fail now |

`--cluster` weakens no checker: it records no node fault, so nothing is excused as an outage. It does not read the nodes' logs or destroy every copy.

Two trial runs, seeds 399 (16 MiB) and 400, used a build from shortly before 8a5b72e, and found N and O. These ran on 8a5b72e:

| Seed | Nodes | Options | Robots × events/s | Node faults | Events | Bundles with parts | Defects |
|---|---|---|---|---|---|---|---|
| 202 | 4 | | 12 × 25 | 25 | 31,763 | 0 | None |
| 209 | 5 | Retention, rotation, small limits | 15 × 25 | 19 | 37,272 | 1 | P |
| 401 | 3 | Archive, retention, rotation | 18 × 70 | 20 | 82,734 | 9 | R |
| 402 | 5 | Archive, small limits | 18 × 70 | 13 | 77,582 | 5 | None |
| 403 | 4 | Retention, rotation, 16 MiB | 18 × 100 | 15 | 89,328 | 9 | O |
| 404 | 3 | Archive, 16 MiB | 18 × 100 | 15 | 87,194 | 7 | R |
| 405 | 5 | Rotation, time limits | 18 × 100 | 16 | 94,124 | 8 | None |
| 406 | 4 | Archive, retention, small limits | 15 × 25 | 18 | 37,770 | 4 | S |
| 407 | 5 | Small limits, 4 kinds of fault | 12 × 25 | 16 | 24,362 | 0 | None |
| 408 | 3 | Archive, retention, rotation | 24 × 80 | 14 | 79,927 | 6 | None |
| 409 | 3 | 3 kinds of fault | 36 × 10 | 17 | 30,446 | 0 | N |
| 410 | 5 | Small limits, 4 kinds of fault | 15 × 25 | 14 | 32,085 | 0 | None |
| 411 | 5 | Archive, rotation, small limits | 15 × 25 | 24 | 43,973 | 3 | None |
| 412 | 4 | Retention, 7 kinds of fault | 18 × 100 | 24 | 77,568 | 8 | None |
| 413 | 5 | Retention, rotation, small limits | 15 × 25 | 20 | 44,014 | 6 | None |
| 414 | 5 | Small limits, 3 kinds of fault | 15 × 25 | 9 | 27,816 | 0 | None |
| 415 | 5 | Small limits, 3 kinds of fault | 15 × 25 | 9 | 27,956 | 0 | N |
| 416 | 5 | Small limits, 3 kinds of fault | 15 × 25 | 7 | 25,889 | 0 | None |

| | Promise | Defect | Trigger | Fix |
|---|---|---|---|---|
| N | Life cycle | Uploads just after `robot revoke` had returned stayed unmarked | A node that had missed the revocation, and an agent that starts within the 200 ms margin | 1278503 |
| O | Contents | Citations of a forked robot's acknowledged entries were `mismatch` | The context budget let only the other branch's segment be read | 0b2bc55 |
| P | Provable | Ranges of three robots never entered the log, so both final exports exited 3 | Truncated files; seen once | 5880cd7 |
| Q | Provable | While the witness was down, a window from before its robots' enrolment did not export | The simulator's backlog | The promise was narrowed |
| R | Same in every tier | Eight concurrent events changed order; seven context events were omitted | Other bounds of context events; an exhausted budget | The promise was narrowed, and the checker with it |
| S | One faulty node | One answer left 16 citations of acknowledged events `unchecked`, with `fork_absence_confirmed: false` | Its node's packets were dropped, and its shards moved; seen once | None |

These ran on 60d26c6, which has those fixes:

| Seed | Nodes | Options | Robots × events/s | Node faults | Events | Bundles with parts | Defects |
|---|---|---|---|---|---|---|---|
| 202 | 4 | | 12 × 25 | 25 | 31,352 | 0 | None |
| 209 | 5 | Retention, rotation, small limits | 15 × 25 | 22 | 38,375 | 4 | None |
| 401 | 3 | Archive, retention, rotation | 18 × 70 | 19 | 73,275 | 7 | None |
| 403 | 4 | Retention, rotation, 16 MiB | 18 × 100 | 16 | 113,407 | 13 | None |
| 404 | 3 | Archive, 16 MiB | 18 × 100 | 16 | 104,677 | 9 | None |
| 406 | 4 | Archive, retention, small limits | 15 × 25 | 20 | 39,951 | 4 | None |
| 409 | 3 | 3 kinds of fault | 36 × 10 | 18 | 31,722 | 0 | None |
| 417 | 4 | Archive, retention, rotation, small limits | 15 × 25 | 23 | 36,076 | 2 | None |
| 418 | 5 | Rotation, small limits, 16 MiB | 18 × 100 | 15 | 101,322 | 8 | None |
| 419 | 3 | Retention, time limits | 24 × 40 | 16 | 66,322 | 7 | None; the check was wrong |
| 420 | 5 | Archive, 16 MiB | 24 × 30 | 17 | 60,718 | 6 | None |
| 421 | 5 | Archive, retention, rotation, small limits | 18 × 50 | 25 | 78,192 | 10 | None |

A seed does not fix the timing, so the absence of P and S is weak evidence.

### Real machines

Six four-core servers without an archive ran `scenarios/peak.toml` at a scale of 0.08 from two machines, and the check ran on another, with
18 × 60 events/s, rotation and 130 to 150 s. Two servers lost power, one after the other, and restarted 3 to 7 s later. No node logged a panic.

| Build | Seed | Power losses | The check | The simulator's audit |
|---|---|---|---|---|
| 8a5b72e | 451 | The leader and a second server, both during the storm | 94,729 events, clean | Failed: 21 exports did not verify (Q), because the check had stopped its witness. So it found only 21.1 of 33.7 million events |
| 60d26c6 | 452 | The leader at about the storm's end; the next leader after it | 97,932 events, **T** | Passed, with 33,523,212 events. The witness was started again for it. Its query p99 of 3.0 s disqualifies the speed figure |
| 60d26c6 | 453 | The leader with about 7 of 29 million events of backlog left; the next leader after the storm | 76,387 events, clean | Passed, with 33,525,680 events; the query p99 was 3.7 s |

Seed 453 ran because the first power loss of 452 came too late. In it, `cbb status` still showed a backlog of 4.5 million events
20 s after the simulator's robots had none. No checker reads that figure.

**T is a false claim.** One bundle gave `resolved` for a context event's citation of an entry that its robot had lost in a power cut.
During that export the robot restarted and wrote another entry at the same sequence, which a second event cited, and which the bundle omitted.
`omitted_targets` attests a chain and a sequence without a hash, so that attestation probably resolved both citations. No node was faulty, and the other answers
were right. Four scripted attempts with a true and a wrong token of one position, both stored before the export, did not reproduce it.
The code confirms that path: a token whose position was empty is not looked up again, and a later round can confirm another token there.
A position that two looked-up tokens name is now read, and never attested. Only the selection of such tokens has a test; none forces the race.

### After the last fixes

c9723ef has the fix of T (tested by `reads_both_targets_if_a_later_round_cites_a_position_with_another_token`), and that of [events missing before a fork is found](../decisions/read-path-simulation.md#missing-events-before-a-fork-is-found). Its release
build ran the twelve seeds and options of 60d26c6 again, two at a time on 8-core machines. Ten were clean. **Two failed, and both are open.**

| Seed | Failure | What is known |
|---|---|---|
| 401 | `cbb audit` exited 3 at the end | One of 42 entries of a node's audit chain had no intact copy, and the command said so. The faults included flipped bits, an erased disk and truncated files. Not traced |
| 404 | The archived and the restored answer differed from the hot one | All had the same 41,513 events. Ten context events differed, and the four that were read only by bounds 201 ns narrower on each side, which the docs allow. Why the check refused them was not established |

Seed 454 ran on real machines as above, and two servers lost power 2 and 35 s into the storm. The check was clean with 84,184 events, and the simulator's audit
passed with 33,524,034.

### Wrong guesses

- The check let queries name a robot for its new site before the move, and counted the refusal "has never been in site" as a failure. The refusal is
  true. The queries still race with the move, and only that message is accepted, only until the robot's first move to that site has returned.
- In seed 419 it required a held answer to keep an event from 11 ms after the window, which left when its bounds tightened. Such an event must now
  be unchanged in another answer after the same pass. The kept history passes that.
- P was first attributed to an emptied node, which logged "skipping a lost part of the transparency log". An export had failed on the same range
  before that disk was erased. Five further runs with the suspected faults did not reproduce it.
- N did not reproduce without a node fault: 25 of 25 immediate uploads were marked.

## The twelve runs with working clock faults

1c2d12c4 ran the twelve seeds and options of 60d26c6 for 120 s each, three at a time on a loaded machine; seed 409 had every kind of fault.
Ten were clean, including 401 and 404. Two failures are open:

| Seed | Failure | What is known |
|---|---|---|
| 418 | One query left two citations `unchecked` | One node's syncs were failing |
| 421 | A new chain has no `chain_restart` finding | A node was destroyed 80 ms after the chain began. [Fixed since](../bugs/replication/finding-lost-after-its-report.md) |

A bundle now has parts only above 20,000 streamed entries, so these workloads rarely produce one.

6cda8ec8 ran the same twelve, three at a time on a loaded machine. Nine were clean. None of these failures was traced:

| Seed | Failure | Fault |
|---|---|---|
| 406 | One answer had 12 robots `replicas_unavailable`, and five `unchecked` citations | A one-way partition of one node |
| 418, 421 | Answers had `retained_limit` findings for ranges that could not be read, which the checker does not expect | A kill of the cluster; power losses during a drain |
