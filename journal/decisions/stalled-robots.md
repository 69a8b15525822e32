# Robots that are connected and save nothing

## Problem

Behind a path that dropped packets above 1,400 bytes, a robot's handshakes passed and its segments did not. Nothing was saved in 200 s, and `cbb status`
called the robot online and the cluster healthy. The nodes' latency histogram starts at a segment's arrival, so it could not show a slow site network either.

## Options

None of these was measured; they differ in what they detect.

| Option | Why not |
|---|---|
| The robot reports the age of its oldest unsaved segment | The report travels on the broken path, behind the segments that block it. Agents of earlier releases send none |
| Each connection notes its last acknowledgement | A standby connection never has one, so the failure of the primary node would make all its robots look stalled. It also adds work to every acknowledgement |
| **Each node samples the store's version of its connected robots every 5 s** | Chosen. Every replica sees the progress, whoever coordinates, and it works for every agent and every cause |

The timeout of 120 s must exceed the life of a dead connection, or each robot that drives out of the Wi-Fi would be a problem. The idle check ran once
in 90 s, so such a connection lived for up to 180 s. It now runs every 15 s, which gives at most 105 s.
An idle robot saves only heartbeats, whose interval can be an hour, so the robot reports that interval.

Only the robot can measure its latency. It reports one mean every 10 s, in the write of a time request. A histogram for each robot would give
percentiles of events, but an operator looks for a slow site or a slow robot, which the median and the maximum among robots show.

## A stalled backlog

The first rule missed a robot whose heartbeats arrive while its larger segments do not. A backlog that does not shrink is no evidence, because a storm or a site's budget
makes robots wait for minutes, and a backlog can grow while it is uploaded. So only the time counts in which a node has given the robot credit, and a backlog segment on any replica resets it.
