# An independent check of the last mechanisms of 0.4.0

A model that had written none of the code read these mechanisms, and ran commit bf36b127 beside release 0.3.0. It looked only for a loss, a wrong answer, a stall or a regression.
All runs used real processes on four cores of a loaded machine, with the data in memory. The timings therefore show stalls, and are no benchmarks. Each experiment ran once unless a count is given.
An acknowledgement's delay runs from the line written to `cbb agent` to its `saved` response, so it includes up to 100 ms before the seal.

## Bugs

No proposed fix was compiled or tested.

### K40: a node that is starved of CPU delays acknowledgements

Three nodes served ten agents with 10 events/s each. For 28 s, the preferred replica of eight agents was stopped for about 300 ms and continued for 2 to 50 ms, repeatedly. It was then paused for 7 or 15 s.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| Runs with an acknowledgement over 1 s | 4 of 8 | 7 of 8 |
| Worst acknowledgement | 8.9 s | 8.4 s |

Eight runs do not show whether the frequency has changed. The robots first hedge as usual. Every 10 s they may return to the preferred replica, which has meanwhile declared an overload. Its limited credit then disables
hedging, although the standby is idle. In one further run, the first late acknowledgement of each affected robot came 20.4 s after the fault's start, which is the second return.

A fix would undo a change of primary if the new node limits the credit and the old one does not, and would not return to a standby with a limited credit. That also moves robots during an uneven overload, so it needs the overload benchmarks.

### K41: a key transfer leaves a false `recorder_loss` finding

Two histories enrolled one key under two names, and the later robot's disks were imported. The transfer worked, also with an agent of 0.3.0 and with both machines running, and no event was missing.
But the robot's first connection opens as the key's previous owner. `check_declaration` judges its holdings for that owner, whose streams lack the chain. The finding stays, and answers list it. Coverage was right, and the bundles verified.

A fix would ignore a declaration for which `find_key_sharer` returns a robot.

### K42: a shared key is not always transferred

If the imported robot was enrolled before the key's present owner, the import retires it, and `find_key_sharer` skips retired robots. If the robot starts a new chain, that chain is not registered, so it identifies nobody.
In both cases the segments are refused as invalid, with findings on the other robot. `cbb robot salvage` saved the spool in the first case, and was not tried in the second.

`authenticate` checks the presented name, but takes the robot from the key. A fix would transfer the key to the robot that the name selects, which also avoids K41 for current agents.

### K43: an edited name in `robot.toml` is refused

With 0.3.0, a robot went on uploading its chain after its `name` was edited. An agent of 0.4.0 presents that name in place of the one in its genesis entry, and is refused. The error advises an import, which does not help.
The spool was uploaded once the name was restored.

## Checks that found nothing

| Mechanism | Method | Result |
|---|---|---|
| Deferred checks of a query | Read all three callers of `run_or_defer` | Every output, also an error, waits for all deferred checks. Only the list of parts to prefetch and the prioritization of backlog leave an attempt earlier |
| The same, when saving fails | Two of three disks were full. Queries and exports by robot and by zone | Every event had `saved` false. The events and the coverage equal those of 0.3.0 |
| The same, with different branches | One branch was written to one replica, and another to the other two while it was cut off | Both branches and the fork were in each answer. The run does not show whether repair found the fork before the query did |
| Proofs from the leader, and targets in holes | `peak.toml --scale 0.005` with 120 investigations. The leader was paused, killed, given a slow disk and cut off in one direction | The audit passed. Two investigations took over 1 s, 1.8 and 2.6 s, both during the partition. The p99 was 1.8 s, and 2.3 s with 0.3.0 |
| The presumed overload | Six agents. A node was paused while they were connected, before they started, and 5 to 80 ms after their start. It was also killed, and paused repeatedly for 14 s | The worst acknowledgement took 343 ms, and 334 ms with 0.3.0 |
| A slow replica | `gray-node.toml --scale 0.1`, beside the same run of 0.3.0 on the same cores | Both audits passed. The worst acknowledgement took 313 ms against 376 ms, and the investigation p99 was 1.7 s against 5.7 s. Without the other cluster, 0.4.0 had 209 and 215 ms |
| Credit with agents of 0.3.0 | Four agents of each release, `live_budget_mib = 1`, and 500 ms for each sync on all nodes for 18 s | All 3,013 events were served. Both releases waited about equally: up to 17.5 s for large events and 2.1 s for small ones. With 0.3.0 throughout, that was 17.6 and 6.0 s |
| Replica groups | Twelve shards, with agents of both releases. Three nodes grew to seven in three domains. One node was drained, and one domain was killed and restarted | The shards formed two groups, got their third copies in two domains, and returned to the groups. The worst acknowledgement took 175 ms. None of 62 answers lacked an acknowledged event |
| Two domains for an acknowledgement | While that domain was down, a second one was paused for 6 s | Nothing was acknowledged, although some shards had two running replicas |
| The presented name | Replacement, key rotation, a wiped spool, and long and non-ASCII names | Each robot uploaded |
| A late event from before the enrolment | Ages of 450 ms to one hour, with five windows and three selections | The query, the bundle and the search listed the same events, and the robot was incomplete wherever it had one |

## Not checked

The longer timeouts of an overloaded node towards its peers, and the bypass of urgent segments, were only read. No run saturated a node's CPU with robots, and none used the Python verifier.
