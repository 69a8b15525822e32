# Jitter took a node's transfers to their minimum

**Found by.** An independent test of stragglers, and the nodes' logs of a storm at full size.

**Symptom.** A node with half of its CPU coordinated backlog at a tenth of its peers' rate, with a limit on transfers of 512 KiB.

**Cause.** Each tick with one late live segment lowered the limit, although a smaller limit does not shorten a stop of the process. Backlog also kept its part of the limit for a third copy that was always late.

**Fix.** Below 4 MiB, the limit falls only if every live write of three ticks was late. Backlog does not wait for third copies that have all been late for 300 ms.

**Cost.** See [the decision](../../decisions/slow-nodes.md).

**Test.** `transfers_yield_to_a_standing_queue_and_not_to_jitter`.
