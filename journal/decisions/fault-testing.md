# Finding bugs under faults

## The problem

The promises must hold under any timing of any fault in the model, and the end-to-end tests, which all
passed, try only a few dozen timings. We used five methods, and each found bugs that no other did.

## Which simulator

| Option | Outcome |
|---|---|
| turmoil | Not used: it never fails a sync |
| Sans-IO state machines and a hand-written scheduler | Not used: the node is async code, and openraft needs a runtime |
| The real node on a paused single-threaded tokio runtime, with an injected clock, network, disk and thread pools | Chosen. A seed of 25 simulated seconds takes under one core-second |

Two things were not obvious. `tokio::select!` draws its branch from a generator that can only be seeded with
`tokio_unstable`; without it equal seeds gave different traces. And a simulated node is never freed, because
its components refer to each other: the first attempt at 10,000 seeds ran four 32 GiB machines out of memory,
so `scripts/simulate` starts a process per 100 seeds.

## Runs of the deterministic simulation

| Code | Seeds | Result |
|---|---|---|
| Before `3d95f15` | 1,000 | 34 liveness failures and 2 panics in the harness; bug 1 |
| `ca947bb` | Several thousand, until memory ran out | 3 wrong intervals; bug 2 |
| `ae0b12d` | 10,000: 674,246 answers with 56.8 million events, and about 25 faults a seed | No failure |
| Three later commits, the last `15b76fd` | 3,000, 5,000 and 5,000 | No failure |

| Planted bug | First failing seed | Violation |
|---|---|---|
| An acknowledgement before the sync | 0 | Acknowledged entries are on no replica |
| A read from one stale replica | 1 | An acknowledged event is missing from an answer |
| An old disk that answers "absent" | 14 | The same |
| A skipped fence | 335 | The same |

The fence is the weak spot of random simulation: it needs a move, a stale coordinator and a query in the
right order. That is why the model exists.

## Bugs

| | Found by | Bug | Fix |
|---|---|---|---|
| 1 | Simulation | A shard that was split off inherited its parent's recovery, and lost it for ever when the parent was handed off | The hand-off first copies the recovery to the children |
| 2 | Simulation | A node without confirmed time issues no receipt. Nothing then refuted a wall clock that was five months ahead, and the interval missed the true time | A wall clock is used only below a receipt |
| 3 | Model | A node with an old disk has an old registry, and confirmed writes of a superseded epoch | It confirms nothing until it has recovered its fences |
| 4 | Model, 25 steps deep | The first fix for 3 accepted the other replicas' registry as proof. A fenced node could lose its disk, recover from two replicas that did not know the epoch yet, and complete a stale read quorum | Only a Raft majority confirms the version. The cost: in a cluster of more than three, a node that restarts while Raft has no majority counts towards no quorum |
| 5 | Promise check | Results were out of order, and `explain` missed paths, without any fault | See below |
| 6 | Promise check; real machines | A node that was cut off from its peers gave an incomplete answer, and the client took it although two healthy nodes were listed | Degraded responses are marked, and the client asks a second node |
| 7 | Promise check | The first fix for 6 returned the second response, which could be the cut-off node's | The client compares the two |
| 8 | Promise check | A node that had just joined a shard was not up to date until it had heard from both others, so one failure during a drain made the shard unreadable | A node that has run since before the epoch has forgotten nothing of it |
| 9 | Promise check | Two branches of a fork with disjoint sequences in the window were taken for one chain with a hole, and acknowledged events were left out | Each branch is located alone, and the records at the fork are always loaded |
| 10 | Promise check | A new chain's registration lived only in memory. After a crash the chain was saved but unregistered, and every query of its site failed | Anti-entropy registers any stored genesis entry |
| 11 | Promise check | A robot's admission of a gap was lost in the same way | It stays on disk until it is a finding |
| 12 | Promise check | A forged token with the largest `hlc` made its entry wait for its own descendants, and breaking that cycle misordered honest robots | The bound is at most the citing entry's own `hlc` |
| 13 | Promise check | False `clock_anomaly` findings after a slow enrolment, and on forked chains | Neither is compared |
| 14 | Real machines, power loss on all nodes | A citation of a saved event was `pending` while no quorum answered | It is `unchecked` |
| 15 | Promise check | An export extends each run to the end of a log leaf after it has loaded the context. Events saved meanwhile joined the result, and their citations were `pending` | Their targets are confirmed by digest. Loading them would need new leaves, and so on without end in an open window |
| 16 | Promise check | The leader took a contact from just before a node's death for its return, and undid `declare-lost` | Only a contact after the leader has seen the status counts |
| 17 | Promise check | A citation of a fork's omitted branch was `mismatch`, because the other branch was loaded, and order through it was lost | Every unresolved token orders by `hlc`, and is `unchecked` unless it was looked up |
| 18 | Promise check | A new chain's live segments can be saved before its genesis entry, or during an election. A query used its three attempts at once and said `replicas_unavailable` | It waits up to 8 s for the registration, once per chain. Robots upload a genesis entry before other backlog |
| 19 | Promise check | Only a shard's first live replica built its log trees. With a full disk it held nothing new, so exports exited 3 | Any replica logs a shard that has had no tree for 6 s, and an export waits up to 20 s |
| 20 | Reading the code, after one `replicas_unavailable` in a drain | The fix for 8 ran in the recovery task, which can be waiting for a dead peer | A read applies it too |
| 21 | Promise check | Without a quorum, one branch of a fork was absent and the only reason was `fork` | It is also `replicas_unavailable` |
| 22 | Promise check | The fix for 18 did not help a citation of the new chain from another site | Ingest defers an unregistered chain for up to 8 s, and a query waits up to 5 s for an election |
| 23 | Promise check | A node was cut off while its export waited for the log, and the client took the unwitnessed bundle | That response is marked as degraded |
| 24 | Promise check | A live segment was saved as sealed just after a revocation, and the backlog before it as after-revocation. The hole was `backlog_pending` for ever | It is `not_sealed` |
| 25 | Promise check | A robot booted while a node was catching up from an empty disk, and stored an old placement of three removed nodes. It never uploaded again | `placement.toml` keeps the later epoch, and the replicas known at the boot stay candidates |
| 26 | Promise check | The tail of a fork's longer branch arrived first and joined the other clone's storage branch, whose anchor then excluded it from a window. Acknowledged events were not listed | A window is located in each hash-linked range of a forked stream, in searches too |
| 27 | Promise check | A node with an old registry saved the segments of a revoked key as sealed, so they gave coverage | A query compares each receipt with the revocation, and adds a `not_sealed` defect |
| 28 | Promise check | A node with an old disk listed its findings as complete, although it had not reached its peers' state | That response is marked as degraded |
| 29 | `faults.toml` | A node dropped an `unknown_key` finding while it had no leader to confirm that the key was not enrolled | It asks again until a leader answers |
| 30 | Promise check | A robot rotated its key during an export. The bundle had a seal by the new key and the registry from before it, and did not verify | The export starts again with the newer registry |
| 31 | Promise check | A power cut during a key rotation left the previous signing key on the robot for ever | Each boot removes all but the active key |
| 32 | Real machines, 48 servers | Two answers named a covered robot as incomplete. The inferred cause is that replicas held different receipts for resent segments, so one located the window and another's records did not bracket it | The query reads on past the brackets. It was not seen again |
| 33 | A benchmark that filled its disk | A node aborted when it could not write a line of its log | The line is dropped |

[promise-check.md](../checks/promise-check.md) has that check's other findings, and [fuzzing.md](fuzzing.md) the
decoders' bugs.

For 14 the audit changed too. In runs that may break several replicas it used to demand `resolved` even
without a quorum, which no system can give; it now also accepts `unchecked` there, and still rejects `pending`.

## Bug 5: whether to merge a token from the future

The starting design merged a token into the `hlc` only below the robot's upper bound on true time, so that a
peer's absurd clock could not drag the fleet forward. A boot without an anchor has no upper bound, so it merged
nothing. Every citation of an offline robot was then an exception to the rule that carries order through omitted
entries, and 19 of 309 answers listed an effect before its cause. Ten thousand simulated seeds never showed it,
because their robots get an anchor within milliseconds of most boots.

| Option | Outcome |
|---|---|
| Follow unmerged edges outside the window and the site | Unbounded work per query |
| Merge freely only without an anchor | One forged token then moves an offline robot ahead for good, and every later citation of it is unmerged |
| Always merge, below a constant that prevents overflow | Chosen |

The wrong guess was that dragging the `hlc` does harm. No interval depends on it, and a dragged clock keeps
the rate of the monotonic clock, so it still compresses and still prunes path searches. What remains is a robot
that cites without merging, which gains nothing over not citing.

The change had a bug of its own: after a power cut the clock restarted below a recovered unsealed tail. The robot
library's power-loss test caught it; the cluster simulation did not.

## One fork, two findings

Under load, a cloned image was sometimes reported at sequences 8 and 7, because a finding's id included the sequence at which a
node first saw the branches differ. Waiting for pending inserts and reporting the earliest held divergence only narrowed the
race: later backlog, or another node, still made a second finding, and the storm test failed on it.

Now all reports about one chain's fork, the stitcher's included, have one id, and the control state merges them: the earliest
sequence, and the evidence that blames the robot if any does. Dropping later reports would be wrong, since coverage ends at the
earliest divergence. The logged record must not change, so a revision is a further record that replaces the first in lists.
A robot's defects keep every revision, because logged rosters have them. The store also reports a record that extends a branch
backwards, which it used to accept silently.
