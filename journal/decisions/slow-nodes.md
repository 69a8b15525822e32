# Backlog beside a slow machine

**The problem.** A storm beside one slow node took longer than beside a dead one. A robot took that node's late time answers for a queue on its own link, kept its backlog on that node,
and stayed there once the node limited its credit. A robot on a busy machine took its own scheduling delay for a queue too.

| Cause | Change |
|---|---|
| One node's late answers shrink the pacer's window | A late probe is repeated on the other live link. An answer that overtakes it moves the probes there |
| The robot's own scheduling delay does the same | The lateness of a timer at the probe's deadline is subtracted |
| So does jitter that no timer shows | A late probe does not shrink the window if a recent delay has ended, and the robot's own bytes cannot explain it |
| Backlog stays with a slow coordinator | A late node opens connections to the other replicas, which take its segments |
| A limited credit disables hedges | The live lane leaves a primary that alone limits its credit |
