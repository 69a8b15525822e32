# A replaced latched message stayed in force, or a current one did not

Found by an independent test of the clients and connectors, by a model.

## How it showed

A later window listed both a node's first latched message and its replacement. Two latched `RecordingPublisher`s with
one recorder replaced each other.

## Cause

The node's name is discovered after its publisher, so the first message had another source than later ones.
`RecordingPublisher` passed no source.

## Fix

A publisher keeps one source, and its first message waits up to 3 s for the name. A node of the same name in another
process takes the source over, as after a crash. If the first one outlives its lease, it gets a source of its own, and
the span between is declared.

A process's first latched `RecordingPublisher` of a topic keeps the recorder's source, so that it still replaces what
earlier releases recorded. Further ones have their node's name.

## Test

`test_latched_message_waits_for_the_name_of_its_node`, `test_respawned_node_replaces_its_latched_message` and
`test_latched_recording_publishers_stay_in_force_together`.
