# The promise check of release 0.4.0

## Problem

The [promise check](promise-check.md) predated the event stream, cases, watermarks and imports, and a run did not show that its faults had any effect.
A model that wrote none of the product added those from the documentation. It read the recorder's source only to trace failures.
The check's [README](../../promise-check/README.md) has the updated list of promises.

## Method

| Need | Chosen | Not chosen, and why |
|---|---|---|
| Late events | Three sources in a site of their own, whose events have the time at which they happened | The other checkers take an event's time from its line and its answer, which would excuse a late event from most windows |
| A case's bundle | The saved bundle goes through every checker of answers, and must have each event of its selection once uploads have ended | Verification alone accepts an outdated bundle |
| An import that matters | Five nodes; one replica of a shard is stopped, and the other two are then lost | With three nodes, the second copy can only go by removing a `store` directory under intact control state. That starts no pending import, and is no documented failure |
| A change of the leader | The fault lasts until a peer names another leader | Until the next acknowledgement, two of three such faults ended with the same leader |
| Proof of a fault | Counters of the router, the shim and the processes, before and after each fault | A unit test of the injector does not show that this run's fault reached a node |

## Runs

These used the optimized build of the freeze, bf36b127. **Fixes that landed after it, in cases, the stream and erasure, were not run.** The machine was shared, with a load of 100 to 220
on 32 cores, so no run had `--time-limits`. All but seed 1 had `--features stream cases watermarks --all-faults --require-effects --key-rotation`.

| Seed | Nodes | Options | Robots × events/s | Seconds | Node faults | Events | Answers and failed reads | Result |
|---|---|---|---|---|---|---|---|---|
| 601 | 3 | Archive, retention | 12 × 20 | 330 | 20 | 43,006 | 1,550 | **Failed**: the check destroyed two objects of the archive; see below |
| 602 | 5 | | 12 × 20 | 360 | 36 | 59,178 | 1,877 | **Failed**: K34. It has no final answer, so it says nothing about loss |
| 603 | 4 | Small limits, retention | 15 × 25 | 240 | 35 | 65,515 | 1,439 | Clean |
| 604 | 3 | Archive, retention | 12 × 20 | 300 | 48 | 51,234 | 1,629 | Clean |
| 605 | 5 | | 12 × 20 | 300 | 42 | 51,223 | 1,635 | Clean |
| 606 | 3 | Retention | 18 × 25 | 280 | 43 | 77,496 | 1,289 | Clean |
| 1 | 3 | The CI run | 9 × 15 | 45 | 8 | 6,095 | 342 | Clean |

Seed 604 was first started with five nodes, and stopped within a minute to take the correction of seed 601. No fix of the product lies between these runs.

## The result for each promise

The figures are the sums of seeds 603 to 606.

| Promise | What was checked | Result |
|---|---|---|
| Saved, ordered, complete or named, location, time, contents, files, life cycle | 245,468 events against 5,992 queries and exports | Kept |
| Detected | Every fork, gap and new chain of the robots' scenarios | Kept, but K35 is a false finding that blames no one. Its time limit was not checked |
| Provable, access | Each bundle before and after tampering, the witness's reports, roles, scopes and the audit log | Kept |
| Correct under overload | Bursts against the small limits of seed 603, at a few hundred events a second | Kept. This is no lasting overload |
| Archive and restore | Seed 604 | Kept |
| Retention and holds | Seeds 603, 604 and 606, each with three cases among its holds | Kept |
| One faulty node | Every answer during such a fault | Kept. During `cbb node import`, missing spans are `replicas_unavailable`, as documented |
| Stream | 316,435 lines, with 437 kills of a reader | Kept: no saved match was absent, and no line was false |
| Cases | 118 matches in 113 cases, with 14 forced changes of the leader | Kept: each match was in one case, with its hold and a current bundle that verified. No trigger reached its quota |
| Watermarks | 29,746 events, of which 9,448 were over 0.5 s late, 4,167 were lost from a buffer and 94 violated a watermark. 464 of 1,743 queries started while an event of their window was undelivered | Kept: each absent event was in a named span, and no covered span became incomplete without a fork or a `watermark_violation` finding. See K35 |
| Imports | Five imports. One returned 95 events that no replica had | The events returned. **Two defects**, K33 and K34 |

## Faults that took effect

Seeds 603 to 606 had 168 faults of all 40 kinds. In each run, each kind that occurred had its own effect.

| Kinds | Faults | Observed |
|---|---|---|
| Kill or SIGTERM of one node, of all peers, of all nodes, or during a recovery | 22 | 56 ended processes |
| Pause | 4 | 4 processes in the state `T` |
| Power loss of one node, or of all | 9 | 122 reverted writes |
| A wrong clock | 5 | 15,281 shifted readings |
| Slow syncs; failing syncs; a full disk | 4; 5; 4 | 147 delayed syncs; 494 failed syncs; 367 failed writes |
| An empty or old disk, in four variants | 16 | 16 directories with other files |
| Flipped bits, truncated or deleted files | 20 | 187 damaged files |
| Seven kinds of partition | 29 | 9,287 dropped packets |
| Partitions with power losses, also during a drain | 8 | 14,372 dropped packets, 157 reverted writes |
| Drains and lost nodes | 17 | 17 removed nodes |
| A new node key | 5 | 5 new public keys |
| Kill, pause or isolation of the leader | 14 | 14 other leaders |
| An outage of the archive | 1 | `cbb status` named it |
| Imports | 5 | 6 removed nodes, 95 returned events |

The robots' faults have no such counters. Their effects are the findings and spans that the checkers require.

## Defects

Each is open, and has a row in the [known issues](../../docs/known-issues.md).

| | Defect | Evidence and cause |
|---|---|---|
| K33 | An import does not return the disk's records of the transparency log, if the disk is of the cluster's own history | Seed 505, on a build from two hours before the freeze: three imports returned all 492 events, but the nodes logged "skipping a lost part of the transparency log" over 5,000 times, an export took 22 s, and the last case got its bundle 143 s after the last fault. `create_log_command` requires a fork of the history |
| K34 | An import fails for as long as two lost nodes are members | Seed 602: every attempt in 120 s exited 1. `rank_holders` counts lost members, so two of an audit chain's three holders cannot answer. The restarted cluster refused again, and accepted the import after both nodes were removed. It happened in one of five such faults. The check now reports the failure and continues with that remedy |
| K35 | A source that keeps its watermark gets a `watermark_violation` finding | It needs no fault. The stated excess is a tenth of the event's age, 0.29 s at 3 s, which is how far the agent widens bounds on `CLOCK_BOOTTIME`. A watermark 0.5 s further behind gave no finding. It was found by reading the answers; no checker rejects such a finding for a source |

## Errors of the check, and wrong guesses

- **Seed 601 lost 234 acknowledged events, and the check was the cause.** `truncate_files` chose two files under a node's `archive-links/`. Those are hard links, so it
  truncated the archive's only copy beyond its parity. The recorder reported `storage_damage` and `recorder_loss`, and blamed no robot. The fault now skips hard links.
  Any other program that overwrites those files in place would do the same damage.
- The audit checker accepted a lost node's unattested end only after a restart of all nodes. Since 54a1de80 every node that is lost has one, which ends `http.limits.isolation_s` later, so the
  earlier check failed seed 500. It now accepts exactly that period, for the node of such a fault.
- `watermark_violation` was first expected in `cbb findings`. It is only in answers, as documented.
- **Not traced:** the abandoned fault with a removed `store` (seed 503, the earlier build) named robots with lost events as `not_sealed` or `backlog_pending` until the import, and one answer had a `clock_anomaly`
  finding for a forked robot. That run did not reach its final findings.

Seeds 500 to 505 were runs of the earlier build during the work. Seeds 504 and 505 were clean, 501 ended in an error of the check, and 500, 502 and 503 failed as described above.
