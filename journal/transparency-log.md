# The transparency log

## Problem

The operator owns the robots' keys, so only an outside party that saw a commitment early can refute a rewritten history. The
commitment must follow saving within 5 s, survive any node, and cost at most 3%.

## Design

Each shard's first live replica, its steward, builds a tree every 2 s over the difference between what it holds and what the last
tree lists as logged. The Raft leader appends the roots to one log. Records are shard data, and Raft holds only links to them.

Two alternatives were rejected on paper. One log leaf per segment would put 60,000 leaves a second through one sequencer. A queue of
saved ranges at each coordinator would die with its node, whereas a difference of sets can be recomputed by any replica.

The measured cost is 0.25% of stored bytes, and a median of 1.6% of CPU with runs that vary by 8% (`docs/performance.md`).

## Delay when a node dies

Without faults the delay was 3.0 s, and the first guess was that this left room for a failover. It did not. The worst case is
a steward that dies just before its tree is committed: the tree interval, a round, 2 s to detect the death, the next check of
stewardship, and another round.

| Round; check of stewardship | Computed worst case | No fault | Worst of three kills |
|---|---|---|---|
| 1 s; 500 ms | 6.5 s | 3.0 s | 6.0 s |
| 250 ms; 100 ms | 4.6 s | 2.2 s | 4.7 s |

Both rows are single runs of `scripts/measure-transparency` at scale 0.01, in a debug build on a shared, loaded machine. The two
intervals were changed together; by the sum above, the round gives 1.5 s and the check 0.4 s. A tree every second would double the
leaves and still need 5.1 s. Shorter rounds cost up to four Raft entries and witness requests a second, whatever the fleet's size,
and the log's cost above was measured with them. The margin is only 0.4 s, and the 2 s of failure detection is the term to cut next.

## Forks

A tree listed what was logged as one set of sequences, which is the mistake that ranges avoid everywhere else. A second branch added
no sequence, so the prover's binary search never found its leaves, and its seal digest was read from the first branch. A forked
robot's bundle did not verify, in just the case where a bundle matters most.

The first code remembered the branches' heads in memory and logged only their last segments. Storing ranges with their hashes would
not give the search a count that only grows. Trees now store levels: level n has the sequences that occur in more than n branches.
Whatever rises in any level is logged again, in all branches, one leaf per segment.

## Exports that race the registry

An export reads the registry, and then gets a roster that can be newer or older. An enrolment, a retirement or a finding in between
made an honest bundle contradict its own proofs, and the command exited 0.

| Option | Outcome |
|---|---|
| Take the roster first | Fails for a window that has not ended, whose roster must be newer than the data |
| Let the verifier tolerate differences | Any tolerance is also a forger's |
| Check the bundle, and export again | Chosen. The first retry reads a newer registry; later ones also take a new roster |

Without a witness the roster proves nothing, so a contradicted one is dropped and nothing waits. If five retries fail, or the
witnesses do not answer, the bundle is still written, since evidence must be exportable in an outage, and the command exits 3.

## Left open

The log is append-only but not free of duplicates, so an operator can log a rewritten chain late. Verifiers label that. Refuting it
needs the leaves of the shard trees, which no command prints yet.
