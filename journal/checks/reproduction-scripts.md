# The reproduction scripts and the changed tests of 0.4.0

**Checked by** a model that wrote none of the product or of these tests, on an optimized build of bf36b127. The C and Python libraries were debug builds of that commit.
The load average was 80 to 220 on 32 cores, so only CPU times and runs side by side are comparable. Later commits were not run.

## Scripts

Each of 310 scripts shows one earlier bug on real processes. Most have a control, which takes the same steps without the trigger. Each ran once, and each failure was repeated beside other load.
**303 passed**, among them all 30 about inputs, recovery and retention and 21 of the 22 about deployment, which all fail on 0.3.0. No script showed a lost event or a wrong answer within the stated assumptions.

| Failure | Repeats | Control | Class |
|---|---|---|---|
| An export of a robot with 4,000 retained entries, each in its own segment, exceeds 15 s | Passed once; the time is near the limit | Passes | Regression, K50 |
| A node with a replaced disk is not ready after 40 s. The archive has forked chains that retention has rewritten | Passed 10 times | Passes | Not traced, K51 |
| Three nodes that share 6% of a core acknowledge under 3,000 events/s of 1,500 robots | Fails | Passes | Open bug K23. The two runs had 2,053 and 1,706 events/s; 0.3.0 had 391 beside the second |
| A producer declares a loss of the last 5 s after its span was covered | Fails | Passes | [Limit](../../docs/time-and-order.md#assumptions) of any design. The later answer has `overflow` and a `watermark_violation` finding |
| A stopped ROS 2 node blocks a reliable `KEEP_ALL` publisher | Fails | Passes | [Limit](../../docs/time-and-order.md#assumptions) of any design |
| All nodes restart on new addresses, and `cbb node update` has no majority | Fails | Passes | Changed assumption. The [procedure](../../docs/operations.md#move-all-nodes-to-new-addresses) needs `[moved_addresses]`, and with that table the script passes. `all_nodes_move_to_new_addresses_at_once` also records an event afterwards |
| The script about two publishers of a latched topic cannot import `SpoolFullError` | Fails | None | Changed assumption. Its stub of the `cbb` package lacks names that the ROS 2 node now uses. With the real package it passes. `test_recorder_node_keeps_each_publisher_of_a_latched_topic` requires both sources, but queries no later window |

**K50.** Three exports took 14.4 to 15.6 s of the answering node's CPU, and three of 0.3.0 took 4.4 to 4.8 s. Another site's query was answered in 0.1 s.
Since 74f5e172, `request_clocks` calls `StreamView::list_unread` for each retained entry. That calls `SequenceSet::intersect`, which subtracts twice with one `splice` for each range.
The cost is therefore cubic. In a build with symbols from an hour before bf36b127, `remove` and its `memmove` had 80% of the samples. The release has an intersection by binary search, with an exhaustive test of its results. The export was not timed again.

**K51.** The script deleted the nodes' logs. Its steps before the wait took no longer than a whole passing run, so the machine's load is no sure explanation.

## The fault scenario

`cbb bench scenarios/faults.toml --scale 0.03` ran once, with 198 robots and all 11 server faults. The audit of 13,463,057 events and 77 queries found no violation.
The run did not qualify: the p99 was 483 ms for live events and 3.3 s for queries, and the simulator lagged by 27 ms. The scenario was not run at full size.

## Changed tests

These verdicts come from reading each change to an existing check of the simulation since 81606bf8, and two other tests. No defect was planted.

| Change | Verdict |
|---|---|
| 7fa91e29: a stored pose inside a missing span | Right, and narrowly weaker. A robot must be selected only if every pose that can be the last stored one is in the area. The old check demanded a wrong answer. The check of a false `elsewhere` is unchanged |
| 014b077c: the end of an `unclean_restart` span | Weaker, and it tolerates the open bug K25. It masks the end of every such span of a robot with any unanchored boot, which is more than K25 needs. Each route is still checked against the run's record, so a short span fails. A span that is too long on one route passes |
| 86fa900e: the mark of a resent, deleted event | Right under the limit "late copy". It is broad: any disaster excuses a false mark on an event that retention could delete. A missing mark still fails |
| a3fd279d: a lost revocation in a window before its gap | Right under the limit "accepted gap". It needs a revocation that the open disaster can have lost, and a window that ends before it |
| d2780d06: a gap between two old images | Right under the limit "rollback". It matches the text of the gap's cause; a change of that text makes the check stricter |
| cdf2dbf1, 2aefd867: holds of a lost history, and a margin of 9 s instead of 7 s | Right, and slightly weaker. Both only excuse a payload that is served after a disaster lost its pass. Neither excuses a deleted one. The excuse has no lower bound in time, as before |
| 92a6723b: deferred payloads | As strict for other payloads. A saved deferred payload may be absent after any disaster, and in any answer with `payloads_unavailable`, so recovery runs do not check its durability |
| c019b0dc, cd0246d4, b0957f3b: `recorder_loss` in the stream | Right. The gap needs a disaster or the one destroyed robot. The test now forces the connection that reveals the loss |
| 92b953cf: the wait until each member confirms its version | Right. The wait has a timeout, and so adds a check of liveness |
| bc65b87e: requests beside packet loss | Weaker. A p99 under 1 s became a p90 under 450 ms, so the tail has no bound. The [journal](../decisions/one-slow-node.md) reports that miss. The other three faults are stricter, because they also bound the healthy run |
| fa8eb449: no packet delay in the tests of admission | Weaker. They no longer meet the further slots that the second arbiter can grant after a retransmission |
| 70821a14, 18f04e05, e068bfa3, d010d5fa, 59a141ee, bdc40d34, 8d2bffc4, a8cc7ff0 | As strict or stricter. Three expected failures became ordinary tests, one only because its seed no longer meets K25, and there are more seeds, a check of scans and a larger window |
| `backlog_does_not_expire_with_the_live_records_that_overtook_it` | Stricter and right. The backlog must stay, as before, and the live record of its extent must now expire by its own receipt |
| `replaced_disk_recovers_while_an_unadopted_store_hangs` | Right, with 3 repeats instead of 50. The same steps in a script left two builds without the fix `recovering` for 180 s in 6 of 6 tries, and a build with it was up in 7 of 7, after 60 to 91 s. Three repeats therefore suffice |
