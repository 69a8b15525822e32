# Two live copies of one archive went unnoticed

Found by inspection; see [archive-evidence.md](../../decisions/archive-evidence.md). Nodes could archive to different copies, so that neither was complete.

## Cause

A copy has the same identity marker.

## Fix

Before each pass a node writes a probe and asks the other replicas of its shards for it. If one sees the marker and not
the probe, the pass fails and names that node.

A missing mount that all nodes share before anything was archived remains undetected: it cannot be told from an empty
directory that the operator chose.

## Cost

One small write and deletion per pass, and a read by each peer.

## Test

`archives_nothing_while_a_node_uses_a_copy_of_the_archive`.
