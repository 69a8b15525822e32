# Journal

The journal records why the project is as it is, including failed attempts and wrong guesses. An entry describes the code at the time of its writing.
The [docs](../docs/README.md) describe the current product, and the [known issues](../docs/known-issues.md) list the open bugs.

| Directory | One file for each |
|---|---|
| [`decisions/`](#decisions) | Design decision: the problem, each option with its numbers, and the choice |
| [`measurements/`](#measurements) | Series of benchmark runs that no single decision owns |
| [`checks/`](#checks) | Independent check or simulation sweep |
| [`bugs/AREA/`](#bugs) | Bug: how it was found, its cause, its fix and its test |

## Decisions

### Record and verification

- [The record format](decisions/record-format.md)
- [Salt seeds that leave the recorder](decisions/salt-seeds.md)
- [Verifying once or on every replica](decisions/verify-once.md)
- [Hashes and signatures in SIMD lanes](decisions/simd-hashing.md)
- [Signatures and AES-GCM on processors without AVX-512](decisions/cipher-and-signature-cost.md)
- [Revocation marks by hash](decisions/revocation-marks.md)
- [The seal interval](decisions/seal-interval.md)

### Time, order and location

- [Time and order](decisions/time-and-order.md)
- [Dating a boot that never connected](decisions/unanchored-boots.md)
- [Location: who was elsewhere](decisions/location.md)
- [The coverage of a query's observers comes from the index](decisions/observer-coverage.md)
- [A late event of an ended loss still has no lower bound](decisions/late-event-in-an-ended-loss.md)
- [One record of presence](decisions/presence-record.md)
- [A zone's window that contains the robots' first start](decisions/presence-at-first-start.md)
- [Spellings of a zone, and maps in degrees](decisions/zone-spellings.md)

### Coverage and sources

- [Reading watermarks](decisions/coverage-by-watermarks.md)
- [How a robot writes its watermarks](decisions/source-watermarks-on-the-robot.md)
- [Keeping final coverage final](decisions/keeping-coverage-final.md)
- [Marking input that was refused, lost or not heard](decisions/lost-input.md)
- [Losses across a freeze and across a reboot](decisions/losses-across-freezes-and-reboots.md)
- [The relays tolerate a clock error of 2 s](decisions/relay-clock-error.md)
- [The ROS 2 node as a source with a watermark](decisions/ros2-watermark.md)
- [The bridge's watermarks and timestamps](decisions/bridge-watermarks.md)
- [Whether a forked robot's events are saved](decisions/saved-by-branch.md)
- [One list of warnings](decisions/one-list-of-warnings.md)
- [Suspended robots](decisions/suspension.md)
- [Robots that are connected and save nothing](decisions/stalled-robots.md)

### The robot

- [The robot's spool](decisions/robot-spool.md)
- [Routes onto a robot, and out to other tools](decisions/integrations.md)
- [Deferred payloads](decisions/deferred-payloads.md)
- [Pacing backlog on a shared link](decisions/backlog-pacing.md)
- [Parallel connections for a long backlog](decisions/parallel-backlog.md)
- [Backlog beside a slow machine](decisions/slow-nodes.md)
- [Idle and slow robots](decisions/idle-robots.md)

### Ingest and overload

- [The data path has no leader](decisions/leaderless-data-path.md)
- [Ingest speed](decisions/ingest-speed.md)
- [The backlog path](decisions/backlog-path.md)
- [Live writes: one thread from the socket to the acknowledgement](decisions/live-writes.md)
- [Direct or buffered writes](decisions/direct-writes.md)
- [A partitioned store, and what else was tried on the live path](decisions/store-partitions.md)
- [Credit in place of refusal](decisions/credit.md)
- [Overload](decisions/overload.md)
- [The scheduler](decisions/scheduler.md)
- [The cost of a lightly loaded node](decisions/node-cost.md)
- [No request waits for one slow node](decisions/one-slow-node.md)
- [Late acknowledgements during a reassignment and a one-way partition](decisions/acknowledgements-under-faults.md)
- [Limits from resources](decisions/resource-limits.md)

### Citations

- [Where the stitcher gets target hashes](decisions/stitching.md)
- [One request per primary and round](decisions/stitching-calls.md)

### Storage, archive and retention

- [Storage layout: unchanged segments while hot, one recompression into the archive](decisions/storage-layout.md)
- [Caches](decisions/caches.md)
- [Codec, dictionaries and transposition](decisions/codec-and-dictionary.md)
- [Fewer bytes for payloads](decisions/typed-payloads.md)
- [The archive: commits without locks, cold queries and expiry](decisions/archive.md)
- [The CPU of archiving](decisions/archive-speed.md)
- [When the archive counts as evidence](decisions/archive-evidence.md)
- [An archive below a missing mount](decisions/hidden-archive.md)
- [What retention leaves behind](decisions/retention.md)
- [One committed expiry set](decisions/expiry-set.md)
- [What a hold keeps while its window is incomplete](decisions/hold-waits.md)
- [Listings that do not pass over old delete markers](decisions/archive-generations.md)
- [Erasure, and retention by site](decisions/erasure.md)

### Control plane and recovery

- [The control plane with 1,000 nodes and 1,000,000 robots](decisions/control-plane.md)
- [Version 2 of the control state](decisions/control-state-version-2.md)
- [The control state and the audit log in the archive](decisions/control-state-in-the-archive.md)
- [Replica groups](decisions/replica-groups.md)
- [The third copy goes to a used failure domain while no other one has a node](decisions/third-copy-in-a-used-failure-domain.md)
- [Recording after a restart without a Raft majority](decisions/announced-moves.md)
- [An emptied first node elected itself](decisions/sole-voter-election.md)
- [One lineage check in place of the rollback detectors](decisions/lineage.md)
- [One import by chain for every disk outside the cluster](decisions/import.md)
- [Revocations after a rollback](decisions/revocations-after-a-rollback.md)
- [Service managers, networks and outside services](decisions/real-platforms.md)

### Queries and exports

- [Query speed](decisions/query-speed.md)
- [Admitting a query once, for the whole cluster](decisions/query-admission.md)
- [One evaluation in bounded memory](decisions/query-memory.md)
- [An evaluator that requests its inputs](decisions/requesting-evaluator.md)
- [An index lookup in one round trip](decisions/index-lookup.md)
- [The cost of robots that were elsewhere](decisions/area-survey.md)
- [A type filter that skips records](decisions/type-filter.md)
- [Streaming exports and queries](decisions/streaming-exports.md)
- [The dependent round trips of an export](decisions/export-rounds.md)
- [The client's time after the download](decisions/client-speed.md)
- [A client 40 ms away](decisions/distant-client.md)
- [Follow-up questions: counts, folded ancestors, delays and diff](decisions/follow-up-questions.md)
- [MCAP chunks are compressed in parallel](decisions/parallel-mcap.md)
- [Which profile an MCAP export has](decisions/mcap-profile.md)
- [Output files](decisions/output-files.md)

### Search and analytics

- [Search, count and scan as one operation](decisions/one-scan.md)
- [Search had a second, weaker coverage](decisions/search-coverage.md)
- [A field search that finds nothing](decisions/field-search-zero.md)
- [Tables](decisions/tables.md)
- [A cursor for the event stream](decisions/event-stream.md)

### Incidents and the workbench

- [Triggers and cases](decisions/triggers-and-cases.md)
- [The workbench draws columns, and fetches payloads on demand](decisions/workbench.md)
- [An open investigation updates in place](decisions/workbench-updates.md)
- [Images, laser scans and plots in the page](decisions/page-sensors-and-plots.md)

### Evidence and access

- [The transparency log](decisions/transparency-log.md)
- [A second verifier, and what it found](decisions/second-verifier.md)
- [Access](decisions/access.md)
- [Revocation on a stale node](decisions/token-revocation.md)
- [Site scope](decisions/site-scope.md)
- [Omitting a moved robot's other site from a bundle](decisions/scoped-bundle-omission.md)
- [Attesting the audit log](decisions/audit-attestation.md)
- [Auditing area selections, searches and explanations](decisions/audit-of-areas-and-commands.md)

### Testing and the build

- [Finding bugs under faults](decisions/fault-testing.md)
- [The read path under the deterministic simulation](decisions/read-path-simulation.md)
- [Recovery runs of the deterministic simulation](decisions/recovery-simulation.md)
- [Seeded properties of sources](decisions/properties-of-sources.md)
- [Fuzzing the decoders](decisions/fuzzing.md)
- [Components, and modules without import cycles](decisions/module-structure.md)
- [Build time](decisions/build-time.md)
- [The time of CI](decisions/ci-time.md)
- [Testing the upgrade from every release](decisions/upgrade-test.md)
- [One version of each large dependency](decisions/dependency-versions.md)

## Measurements

- [Release 0.4.0 against 0.3.0, the first version and ClickHouse](measurements/release-0.4.0.md)
- [Figures before the last commit of release 0.4.0](measurements/figures-before-0.4.0.md)
- [Baseline](measurements/baseline.md)
- [Alternating runs against release 0.1.0](measurements/comparison-with-0.1.0.md)
- [The redesign at full size](measurements/full-size.md)
- [Many machines](measurements/many-machines.md)
- [Measurements before release 0.1.0](measurements/measurements-before-0.1.0.md)
- [Comparing with Kafka and ClickHouse](measurements/peers.md)
- [Where the time goes at full size](measurements/where-the-time-goes.md)
- [Two stalls from many machines, tried on one](measurements/stalls-not-reproduced.md)

## Checks

- [An independent check of the promises](checks/promise-check.md)
- [The promise check of release 0.4.0](checks/promises-of-release-0.4.0.md)
- [The README's commands and an install from Git](checks/installation-of-release-0.4.0.md)
- [Causes of seven open recovery seeds](checks/open-recovery-seeds.md)
- [The last failures of the recovery runs](checks/traced-recovery-seeds.md)
- [The simulation sweep of release 0.4.0](checks/sweep-of-release-0.4.md)
- [The failures of that sweep, and a review of three excuses](checks/sweep-after-release-0.4.md)
- [The simulation sweep of release 0.4.1](checks/sweep-of-release-0.4.1.md)
- [The reproduction scripts on release 0.4.1](checks/reproduction-scripts-of-release-0.4.1.md)
- [Finds that were not traced](checks/untraced-finds.md)
- [Checks that were weakened after failing runs](checks/weakened-checks.md)
- [The reproduction scripts and the changed tests of 0.4.0](checks/reproduction-scripts.md)
- [An independent check of the last mechanisms of 0.4.0](checks/mechanisms-of-release-0.4.md)
- [Erasure, suspensions, split cells and the recovery of cases](checks/erasure-suspension-cases.md)
- [Repeated runs of the tests](checks/intermittent-tests.md)

## Bugs

| Area | Subject |
|---|---|
| [access](bugs/access/) | Tokens, login and site scope |
| [agent](bugs/agent/) | The agent's inputs, and the losses that it declares |
| [archive](bugs/archive/) | Archive objects and their stores |
| [audit-log](bugs/audit-log/) | The audit log |
| [chains](bugs/chains/) | Forks, gaps, keys and resends |
| [clients](bugs/clients/) | The C, C++ and Python clients |
| [exports](bugs/exports/) | Bundles, their verification and the export formats |
| [location](bugs/location/) | Zones, poses and moves between sites |
| [queries](bugs/queries/) | Selection, coverage and context |
| [recovery](bugs/recovery/) | Backups, restores, rollbacks and lost nodes |
| [replication](bugs/replication/) | Replicas, shard moves, disks and overload |
| [retention](bugs/retention/) | Expiry and holds |
| [robot](bugs/robot/) | The spool and the uplink |
| [ros2](bugs/ros2/) | The ROS 2 node and the replay of recordings |
| [salvage](bugs/salvage/) | Uploading the spool of a wrecked robot |
| [search](bugs/search/) | Searches and counts |
| [testing](bugs/testing/) | Defects of the tests themselves |
| [time-and-order](bugs/time-and-order/) | Intervals, causal order and `explain` |
| [transparency](bugs/transparency/) | The log, witnesses and timestamps |
| [vda5050](bugs/vda5050/) | The VDA 5050 bridge |
| [workbench](bugs/workbench/) | The web page |
