# One import by chain for every disk outside the cluster

**Problem.** Nothing read the disk of a non-member, and streams were keyed by a robot id, which two histories can assign twice. Scripts on real
processes showed three results. A cut-off warehouse acknowledged 50 events and was removed, and 0 of 50 were served from its intact disks, as `not_sealed`.
After a rollback and a new enrolment, the runbook's manual merge served 20 of 40 events. A returning node registered its robot before its records moved,
so answers called them absent.

**Decision.** One sender reads a disk and one member verifies and commits, in five idempotent steps: begin, merge a state, compare a stream, save
records, finish. `cbb node import`, a returning node and a removed node differ only in their channel and their trust. The first step marks the robots as
pending, before the registry changes, so no answer can call their events absent. `docs/operations.md` has the behaviour.

## Options

The rejected options were judged on paper, and none was built.

| Option | Outcome |
|---|---|
| Leases on acknowledgements | A finite lease stops a cut-off warehouse, and the 50 events were acknowledged before the removal |
| Never reuse a name | Impossible, because the lost history holds the names. A namesake gets a suffix |
| A bundle field for a namesake's signed name | Not needed. Both verifiers accept a genesis entry with the name before the suffix |
| The replicas copy from a returned node, as a replica set of one node | The earlier design. It made a whole shard depend on that node, and needed equal robot ids. The node now sends |
| Trust a removed node like a member | Its machine may have left the operator's control. It cannot change the registry, and its records get new receipts |
| Mark every span of a pending robot | An import adds nothing to an unbroken run of a robot's only chain, except a fork, so such a window stays complete |
| Copy the directory before opening it | Opening a store replays and rewrites files. An overlay keeps those writes in memory, and needs no second disk |

## What the first tests found

The mechanism was written before any of its tests ran.

- An import did not merge the disk's expiry set, so an older disk revived expired payloads. The simulation found it in four seeds.
- The sender skipped every sequence that the archive and the replicas had. After a fork, the other branch at those sequences was on the disk alone, and an
  acknowledged event was never served although the import reported no omission. The simulation found it in three seeds. A forked stream now also sends its hot
  records at archived sequences. Reading all tiers there would fail, because the importer does not reach the shared archive.
- One unreadable object of a disk without an archive ended the import of its whole range, hot records included. The sender now reads the rest extent by extent.
- A removed node used to be kept off, and now runs for its hand-off. It kept answering queries from its last state, with an unconfirmed registry, and a client that
  listed it first never saw a complete answer. It now answers 503, so the client asks a member.

## A pending import that was never recorded

Two removal tests failed two runs of CI in three. The commit of a loss starts the import, from the shard's current and earlier replica sets. But a replica
excused a node as soon as the declaration was in its own outbox, which is drained every 100 ms. If two copies ended in that time, they cleared the earlier set,
and the commit found no set with two lost nodes. The first guess, a follower that lagged, was wrong.

A replica now reports its copy only for losses that are committed. The report needs a leader anyway, so this delays nothing. Its own recovery still counts a pending
declaration, because a cluster without a majority must answer. The simulation declares the second loss in seven phases of the move, and two of them failed before.
The same reading found two more holes: a third loss dropped a reactivated node from the import, and a restoration awaited no set that it recovered after the declarations.

The model `replica/tests/model/removal.rs` tries every order of declarations, commits, copies, removals and imports, and finds this defect and three planted ones.

## What an import left behind

| Problem | Choice | Rejected |
|---|---|---|
| One disk has the whole registry, and closed a gap although events were on two other disks only | The merge starts a pending import for each replica set of that history, before the gap can close. The first era that the cluster lacks identifies the history, so that a member's rolled-back disk does not end the wait | Keeping the gap open until all disks but one are imported. An open gap refuses enrolments and tokens, and a diverged follower would always need an operator |
| A robot that was already connected never ended its wait, because it declares its holdings only on a new connection | The node closes the connection once | The holdings from the start of the connection, which miss later acknowledgements. A new message, which agents of 0.1.0 do not know |
| An unknown hold made an import skip every expiry | The changes are deferred in the control state. Each shard's primary evaluates those holds like a retention pass, and commits the rest. Reads withhold the payloads until then, except the hold's own query | Skipping by site or robot, since a hold keeps what its events cite in any chain. Serving the payloads meanwhile, which was the first design |
| One replica was declared lost while another had an empty disk, and no import started | Each node commits the age of its disk, and when a new disk is refilled. Until then it counts as lost beside a declared node. No recovery excuses the declared node before both commits | Counting every replica that has just started, since no node can tell that its disk is current. An ordinary restart would then start an import |
| Imported events were logged again, and so witnessed late | The other log's head is kept, its records are stored under a recorder robot of this history, and an export adds its cosigned leaves. The verifiers already take the earliest time | Relying on a witness that reads the leaves. It supplies the first time only if it still runs and trusts the restored log |
| A directory of 0.1.0 has no `owner.json` | `audit/generation` lists the nodes that the owner observed, which the placement rule maps back to one node | An option that names the node, which an operator would have to know about |

A restore itself starts no import for the disks that did not take part, because the operator has accepted their loss, and its gap names the period.

## The independent check

A model that wrote none of this code checked it against the docs, on real processes. `journal/decisions/lineage.md` has the method and the rollbacks.

| Scenario | Result |
|---|---|
| A cut-off warehouse of three nodes is removed, then imported or handed off | 387 of 387 and 541 of 541 hashes were served. Each answer that lacked one said `replicas_unavailable`, or `recorder_loss` once the redirected robot had connected. The hand-off annotated that finding |
| A restore on two empty disks, whose third node is declared lost and returns, with and without an archive | 440 of 440 and 427 of 427 were served, and the revocations and the hold were in force |
| A name in another site, and a key under another name | The earlier robot returned as a namesake with every hash |
| An import of 20,000 events, killed three times, then a node killed | It stayed pending, and its repetition served 20,633 of 20,633 |

| Find | Fix |
|---|---|
| Deferred expiries were served for as long as a gap or an import lasted | A query's state includes them, and only the evaluation of a hold does not. The cost is that held payloads among them are withheld too until then |
| An empty disk recovered on a declaration that was only in an outbox, and answered before the import existed, in 5 of 9 phases of the simulation. By reading, the new replicas could also clear the replica set before the disk's report, and then no import would start | Each inventory carries the age of its disk. A set with an unreported disk excuses no node, and one with a refilling disk only a committed loss |
| By reading: a query kept a state that lacked a new pending import, because an import changes no registry version | The state has the version of the last start. The confirmation compares it, and a replica sends an older coordinator back |
| A node that returned after a restore imported its disk twice at once. The import without the superseded state reported 75 entries as `recorder_loss`, although they were served | The two run in sequence |

An old image of the same disk beside a lost node still starts no import, because it looks like a restart. The fault model has that limit.
The reports of a restore's empty disks race with its completion. If one comes later and a node is declared lost, an import awaits the destroyed disks.
Its answers are true, and `cbb node abandon-import` ends it, so it was left. All four restores of the check ended that way for their one offline robot.
After the fixes, the four scenarios above ran again. Every hash was served, and the false finding was gone.

The check also reviewed `abandoned_import_of_lost_replicas_becomes_a_finding`. It used to wait for the pending import, and now requires it at once, which is stricter.

**Tests.** `recovery/lost_replica_tests.rs` of the simulation, the end-to-end tests `operations/removal.rs`, `operations/backup/import.rs` and `operations/backup/later_changes.rs`, `control_state/superseded.rs`,
and the simulation's recovery seeds, which import every abandoned disk at their end.

## An import travels in batches and fragments

**Problem.** An import made one HTTP request for each stream and one for the whole control state. Real clusters showed that it ended at
the rate limit with 4,200 robots, and at the size limit with 112,640 findings.

| Option | Why not, or why |
|---|---|
| Exempt the route from both limits | It leaves one request of unbounded size, and 12,000 or more requests for 6,000 robots |
| Only wait after status 429 | At 200 requests a second, the user's other commands are refused for the whole import |
| Send the findings apart from the state | Tokens, maps, the expiry set, the list of chains and an audit chain have no useful bound either. It would be one more list to keep |
| Let the sender download the cluster's state and send commands | It gives the sender every secret, and widens the race between a merged expiry and a new hold |
| Batch and fragment in the channel (chosen) | It covers every request, and the sender and the receiver do not change. Only this option was built |

A node answers a fragment with the index of one that it lacks, so a sender recovers from a restart or a failover without further state.
The first design named the lowest missing index. On paper, that never completes behind a round-robin load balancer, so the index is random.

No progress is stored. The merge is a difference of two states, and a comparison with the replicas skips saved records, so a repeated import
redoes only the transfer of the state and the comparisons.

One run had three nodes of a debug build on a shared, loaded machine, with the default limits, 6,197 robots and 200,000 findings, all in
the lost period. The import was killed at 109,592 findings, and again during the records. The gap was open after both. The third attempt
took 14 s, saved 92,817 entries and skipped 355,637. The other two disks took 8 s and 4 s. All 54,479 events of the 6,000 simulated robots were counted again.

## A merge needs to know who changed a setting

**Problem.** Two states that differ in a witness or a time zone do not show which history has changed it, so the merge ignored such values.

| Option | Why not, or why |
|---|---|
| The imported value always wins | It undoes what the operator did after the rollback, and the result depends on the order of the disks |
| A three-way merge with the state at the fork | No disk has that state |
| Replaying the other history's Raft log | Snapshots have replaced most of it, and its commands name ids that differ here |
| The later wall time wins | Most commands have no time, and a time cannot tell a conflict, in which a removal must win, from a sequence |
| A stamp with the era and version of the last change (chosen) | The lineage then says whether either history had seen the other's change. Only this option was built |

A merged value keeps the stamp of its origin. With a local stamp, a later disk of the same history would look like a conflict.
A value that no command has changed since the upgrade has no stamp. If two such values differ, that of the lost history wins.

Released holds and shorter rules have no stamps, on purpose. An operator who finds a hold in force after a rollback does not repeat it, so a
merged release could delete what that operator relies on. A merged removal does not change the node's status at once: with three nodes, a
draining one would stop every enrolment, and a removed one would take a copy of each shard with it.

## The order of the disks

**Problem.** Two disks of one history gave different results in the two orders, if only one of them had expired what a later hold needs. One order
[skipped a payload](../bugs/recovery/import-skipped-a-held-payload.md), or [revived its neighbours](../bugs/recovery/import-revived-the-neighbours-of-a-held-entry.md).
Only the chosen options were built.

| A payload of a stored entry | Why not, or why |
|---|---|
| Save no redacted record that a hold can need | Its header would be missing if no other disk comes |
| Store the whole record beside the redacted one | An extent hides a hot block of its branch, and a second branch is a fork. Each read would have to choose between two records with one hash |
| Save it as a deferred payload | Every route and both verifiers look for one only behind the signed flag `deferred` |
| Let a pass write the record again (chosen) | Reads do not change, and it works in each tier. Anti-entropy compares hashes, so the import itself must reach each replica |

| An expiry while a hold lacks entries | Why not, or why |
|---|---|
| Drop it | The earlier design. It serves what has expired or was erased |
| Commit it | It deletes the causes of events that the next disk returns |
| Keep it deferred, as for a robot that has not uploaded | `cbb status` would have a problem that no operator can end |
| Keep it deferred, and mark it as evaluated (chosen) | The mark is a time that no hold has among the known holds, so the stored format stays. An earlier release treats it as an ordinary deferral |

## What no disk shows

**A whole machine's image beside a lost replica (K76).** A, B and C are the replicas, and C is down from the time T. In the first execution, A and B acknowledge an event, B is
lost, and the machine of A returns to an image from T. In the second, A stops at T, nothing is acknowledged, B is lost, and A starts again. A and C then have the same bytes in both, and the
robot is offline. A generation in the control state or on a peer does not help, because only B saw A run. Awaiting B's disk in both executions would end each power loss that
one node does not survive with a false `recorder_loss` for every offline robot.

**Two replicas that missed a lost history (K119).** The other nodes are rolled back to T, and the operator imports a disk of A whose state is from T. In the first execution A was off from T on,
and that is its last disk. In the second, A and B were cut off and acknowledged events, and the disk is the image to which A was rolled back. The control state does not record which nodes ran, so the
imported states are equal too. The import therefore waits in both, until each robot has connected or the operator abandons it.

Trusting each disk that an operator names was the candidate. It needs the version at which the histories parted, to refuse a copy of the rolled-back directory. It must also remember a disk that
precedes the first one of that history. The pending import stores neither, so that needs a new version of the control state.
