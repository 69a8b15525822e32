# The control plane with 1,000 nodes and 1,000,000 robots

The figures are from `cargo bench -p cbb-consensus --bench scale` and from 48 node processes, on a shared, loaded
32-core machine. Counts and sizes are exact; times varied by up to a factor of two between the two runs.

## How to simulate it

One copy of the state is 864 MB, so a thousand do not fit. The benchmark runs five voters with the full registry, and
then all 1,000 nodes with the full shard map and log state but one heavy robot per shard. It therefore does not show an
enrolment's cost on all nodes at once, and it skips the saving of log rounds, which needs the data path.

## What broke

| Problem | How it showed | Change | Result |
|---|---|---|---|
| Any enrolment, new chain or finding made the sequencer encode the rosters of all sites | By reading. That work is still a new leader's first round: 1.9 to 2.5 s, and a large fleet would pay it every 5 s | Compare the two persistent maps, which skips shared subtrees, and encode only changed sites | The slowest round with an enrolment each second takes 103 ms |
| A log head named each shard's new tree with a 32-byte chain id | 173 kB per head, to 1,000 nodes every second: about 35 MB/s per voter | Omit the id when it equals that of the shard's last tree | 27 kB per head; 5.5 MB/s from the busiest node |
| A robot's load was its event rate | 6,000 robots at 2 events/s on 48 processes made one shard per site: three nodes idle, the busiest at 2.2 times the mean CPU. They still used 10 cores, so most of a slow robot's cost is fixed | The load is the mean of the rate and 150 | No idle node; the busiest at 1.16 times the mean |
| A voter with a stale log blocked elections for ever | The independent promise check. The node's old state replaced its seeds in the transport, and it could reach no present member | Keep the seeds, and the members that probes report, until the node has caught up; give no vote to a node before that | A regression test with a removed node and a rotated key |
| Followers named a leader that had lost its majority, as long as it answered pings | An end-to-end test failed whenever the leader was among the survivors | The ping's response says whether the node leads | A regression test |

The first version of the load change weighted retirement and splits but not enrolment. The benchmark's check that its
reduced shard map has the full total load caught it. The weight of one half comes from the calculated costs of seals
and sockets, not from a fit.

## What was left

- **Every node holds the whole registry.** The first design gave each node only its sites. But any node answers any
  query and resolves citations across sites, and any node can become a voter, so partial copies would need remote
  look-ups on all those paths, and a second format. The full copy costs 864 bytes per robot: 52 MB at 60,000 robots,
  but over 40% of a node's 2 GiB at a million, with 4.3 to 4.7 s to load. This breaks next. Partial copies were not built.
- **Deltas come from five voters.** A tree of relays would bound their traffic, which grows with the square of the
  fleet: by extrapolation 1 Gbit/s per voter near 4,800 nodes.
- **There are 8,864 shards where about 4,500 would do**, because the limit aims at eight per node and is low while the
  fleet is small, and shards never merge. It doubles the log head and buys a balance of 1.07.
- **The log takes about 3,900 registry changes a second**, so a million enrolments at once are logged after 260 s. Shard
  roots are not delayed by them.
- **Enrolment chooses the shard while it is applied.** Putting the choice into the command would free the rule to
  change, but concurrent proposers would choose from stale states and need retries. The rule is instead frozen with
  its command variant, and a test pins its results.

## Preconditions

Two concurrent requests [passed the same check](../bugs/replication/concurrent-requests-passed-one-check.md). None of these options was measured; they differ in what they guarantee.

| Option | Why not |
|---|---|
| Check in the command's rule | A log in which the race has happened would replay to another state |
| A new command that only checks | It is the simplest, but each kind of check would become a stored format that can never change |
| Refuse a command if the registry has changed since the request read it | Robots register chains all the time, so a request could starve |
| **The leader checks a precondition that is not stored** | Chosen |

The leader commits an empty entry, checks the state after it, and appends the command only if its log still ends with that entry. Other proposals wait meanwhile, since they would keep that append from succeeding.
A refusal commits the proposal's id without its command. A retry then gets the first attempt's result, also if that attempt has made its own precondition false.
Commands without preconditions, which include every first enrolment and everything that robots cause, are batched as before.
