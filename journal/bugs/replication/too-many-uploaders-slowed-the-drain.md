# Too many uploaders slowed the drain

**Found by.** A benchmark of 1,450 robots with 20 s of backlog each, on three nodes that share one core. It was written to look for the large fleet's slow drain after an overload.

**Symptom.** The nodes were fully busy, but saved 44,000 to 150,000 events/s for most of the drain. With few uploaders they save 180,000 to 290,000.

**Cause.** Up to 4,096 connections got credit at once, and only waiting live segments lowered that limit. So every robot started to send, and hundreds of megabytes waited in the sockets.
Answers took up to 27 s, and time requests waited behind them. Robots took 1,154 connections for dead, reconnected, and sent 894 MB for 613 MB of backlog.

**Fix.** A node gives credit to 32 connections per core. The number grows only while no transfer waits for its turn, and otherwise returns to that. [Credit](../../decisions/credit.md#many-small-backlogs) has the measurements.

**Cost.** Many robots behind slow links start later. By calculation, a node of one core reaches 270 uploaders after about 5 s, and one of four cores after 1.3 s. Beside a site that fills the node,
a site of slow links gets only its share of the connections. Prioritized windows need no credit, and do not wait.

**Test.** `adds_uploaders_only_while_no_transfer_waits`.
